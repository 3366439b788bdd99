#!/usr/bin/env python3
"""`repair` sends no value that nobody wrote, unless it exits with 1 (X6).

Trigger: a tool renames the NOT NULL column `price` by a rebuild, and the application then inserts a job. In the control
the tool uses ALTER TABLE RENAME COLUMN.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario
from support.recovery import run_repair

SCHEMA_SQL = "CREATE TABLE job(id INTEGER PRIMARY KEY, price INTEGER NOT NULL); INSERT INTO job VALUES (1, 10);"
REBUILD_SQL = """
PRAGMA legacy_alter_table = ON;
BEGIN;
CREATE TABLE new_job(id INTEGER PRIMARY KEY, amount INTEGER NOT NULL);
INSERT INTO new_job SELECT * FROM job;
DROP TABLE job;
ALTER TABLE new_job RENAME TO job;
COMMIT;
"""


def insert_after_rename(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("ana", "ben")
    fleet.execute_sql("ana", "ALTER TABLE job RENAME price TO amount" if is_control else REBUILD_SQL)
    fleet.execute_sql("ana", "INSERT INTO job(id, amount) VALUES (2, 500)")

    fleet.run_command("sync", "ana", expected_code=1)
    repair_result = run_repair(fleet, "ana", "no value of the NOT NULL column")
    if repair_result.returncode != 0:
        return  # The operator is asked to decide.
    fleet.sync_all()

    actual_rows = fleet.query_rows("ben", "SELECT * FROM job")
    check_equal(actual_rows, [(1, 10), (2, 500)], f"the jobs at site=ben, repair={repair_result.stdout}")


run_scenario(insert_after_rename)
