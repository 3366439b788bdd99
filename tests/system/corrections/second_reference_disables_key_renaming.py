#!/usr/bin/env python3
"""P12: a later file that computes a renamed key again names the same row as in plain SQLite.

Version 2 gives technicians the keys min(job.id), and version 3 computes them again without reading `technician`. A late
transaction exchanges two workers. Trigger: version 3 also fills a second new column. The control omits that.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario
from support.migrations import list_dropped_values, wait_for_corrections

SCHEMA_SQL = """
CREATE TABLE job(id INTEGER PRIMARY KEY, worker TEXT, boss TEXT);
INSERT INTO job VALUES (1, 'Al', 'Bo'), (2, 'Bo', 'Al');
"""
VERSION_2_SQL = """
CREATE TABLE technician(id INTEGER PRIMARY KEY, name TEXT UNIQUE);
INSERT INTO technician SELECT min(id), worker FROM job GROUP BY worker;
ALTER TABLE job ADD technician_id INTEGER REFERENCES technician;
UPDATE job SET technician_id = (SELECT id FROM technician WHERE name = worker);
"""
VERSION_3_SQL = """
ALTER TABLE job ADD boss_id INTEGER REFERENCES technician;
UPDATE job SET boss_id = (SELECT min(id) FROM job AS other WHERE other.worker = job.boss);
"""
COUNT_SQL = """
ALTER TABLE job ADD team_size INTEGER;
UPDATE job SET team_size = (SELECT count(*) FROM job AS other WHERE other.boss = job.boss);
"""
BOSS_QUERY = "SELECT boss, name FROM job LEFT JOIN technician ON technician.id = boss_id ORDER BY job.id"


def exchange_workers(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("ana")
    fleet.execute_sql("ana", "UPDATE job SET worker = iif(id = 1, 'Bo', 'Al')")
    fleet.publish_migration(VERSION_2_SQL)
    fleet.publish_migration(VERSION_3_SQL + ("" if is_control else COUNT_SQL))
    fleet.sync_device("ana")
    wait_for_corrections(fleet, "ana")
    check_equal(
        fleet.query_rows("hq", BOSS_QUERY),
        [("Bo", "Bo"), ("Al", "Al")],
        f"the bosses at site=hq, which lists {list_dropped_values(fleet, 'hq')}",
    )


run_scenario(exchange_workers)
