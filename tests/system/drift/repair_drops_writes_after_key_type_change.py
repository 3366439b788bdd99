#!/usr/bin/env python3
"""Missed writes become edits, and rows with new keys replicate, or `repair` exits with 1 (X6, B1).

Trigger: a tool rebuilds `job` and declares its text key as UUID, which converts no key. The application then inserts a
job and updates another. In the control it declares the key as VARCHAR(36).
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario
from support.recovery import run_repair

SCHEMA_SQL = "CREATE TABLE job(id TEXT NOT NULL PRIMARY KEY, state TEXT); INSERT INTO job VALUES ('job-a', 'new');"
REBUILD_SQL = """
BEGIN;
CREATE TABLE new_job(id {key_type} NOT NULL PRIMARY KEY, state TEXT);
INSERT INTO new_job SELECT * FROM job;
DROP TABLE job;
ALTER TABLE new_job RENAME TO job;
COMMIT;
"""


def write_after_rebuild(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("ana", "ben")
    fleet.execute_sql("ana", REBUILD_SQL.format(key_type="VARCHAR(36)" if is_control else "UUID"))
    fleet.execute_sql("ana", "UPDATE job SET state = 'done'; INSERT INTO job VALUES ('job-b', 'new')")

    fleet.run_command("sync", "ana", expected_code=1)
    repair_result = run_repair(fleet, "ana", "a change of the key's type")
    if repair_result.returncode != 0:
        return  # The operator is asked to decide.
    fleet.sync_all()

    actual_rows = fleet.query_rows("ben", "SELECT * FROM job ORDER BY id")
    check_equal(actual_rows, [("job-a", "done"), ("job-b", "new")], f"the jobs at ben, repair={repair_result.stdout}")


run_scenario(write_after_rebuild)
