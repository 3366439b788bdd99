#!/usr/bin/env python3
"""P12, R2: a late edit whose whole result shows is not listed.

Version 2 moves the states of jobs to a lookup table, and version 3 seeds one more state with INSERT OR IGNORE. A laptop
on version 1 sets the state 'done'. Trigger: that is the seeded state. In the control version 3 seeds another one.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario
from support.migrations import list_dropped_values, query_plain_sqlite, wait_for_corrections, write_migration

SCHEMA_SQL = "CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT); INSERT INTO job VALUES (1, 'open'), (2, 'open');"
EDIT_SQL = "UPDATE job SET state = 'done' WHERE id = 1"
VERSION_2_SQL = """
CREATE TABLE state(id INTEGER PRIMARY KEY, code TEXT UNIQUE);
INSERT INTO state(code) SELECT DISTINCT state FROM job;
ALTER TABLE job ADD state_id INTEGER REFERENCES state;
UPDATE job SET state_id = (SELECT id FROM state WHERE code = job.state);
ALTER TABLE job DROP state;
"""
QUERY = "SELECT code, job.id FROM state LEFT JOIN job ON state_id = state.id ORDER BY 1, 2"


def seed_lookup_table(fleet: Fleet, is_control: bool) -> None:
    version_3_sql = f"INSERT OR IGNORE INTO state(code) VALUES ('{'paid' if is_control else 'done'}');"
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("ana")
    write_migration(fleet, VERSION_2_SQL)
    fleet.publish_migration(version_3_sql)
    fleet.execute_sql("ana", EDIT_SQL)
    fleet.sync_device("ana")
    wait_for_corrections(fleet, "ana")
    fleet.sync_device("ana")

    fleet.check_all_devices(QUERY, query_plain_sqlite([SCHEMA_SQL, EDIT_SQL, VERSION_2_SQL, version_3_sql], QUERY))
    check_equal(list_dropped_values(fleet, "hq"), [], "the listed edits of site=hq")


run_scenario(seed_lookup_table)
