#!/usr/bin/env python3
"""X6: `repair` keeps a DELETE that the application committed, or exits with 1.

Trigger: the application deletes all child rows, and a client then rebuilds their parent with foreign keys off. The
control syncs in between.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario
from support.recovery import run_repair

SCHEMA_SQL = """
CREATE TABLE job(id INTEGER PRIMARY KEY);
CREATE TABLE line(id INTEGER PRIMARY KEY, job_id INTEGER REFERENCES job ON DELETE CASCADE);
INSERT INTO job VALUES (1);
INSERT INTO line VALUES (1, 1), (2, 1);
"""
REBUILD_SQL = """
PRAGMA legacy_alter_table = ON;
CREATE TABLE new_job(id INTEGER PRIMARY KEY);
INSERT INTO new_job SELECT * FROM job;
DROP TABLE job;
ALTER TABLE new_job RENAME TO job;
"""


def delete_before_rebuild(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("a")
    fleet.execute_sql("a", "DELETE FROM line")
    if is_control:
        fleet.sync_device("a")
    fleet.execute_sql("a", REBUILD_SQL)
    if run_repair(fleet, "a", "either the schema change or a DELETE").returncode == 0:
        check_equal(fleet.query_rows("a", "SELECT * FROM line"), [], "lines after the repair")


run_scenario(delete_before_rebuild)
