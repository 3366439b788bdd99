#!/usr/bin/env python3
"""The cascade of a DROP TABLE on one laptop deletes no row on other sites, and `repair` undoes it (X6, B1).

Trigger: a plain client with foreign keys on drops a parent and its child, and creates both again, as an ORM's schema
reset does. The application then saves one job with a line. In the control it saves only the job.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario

TABLES_SQL = """
CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT);
CREATE TABLE line(id INTEGER PRIMARY KEY, job_id INTEGER REFERENCES job(id) ON DELETE CASCADE, quantity INTEGER);
"""
ROWS_SQL = """
INSERT INTO job VALUES (1, 'new'), (2, 'new'), (3, 'new');
INSERT INTO line VALUES (1, 1, 10), (2, 2, 20), (3, 3, 30);
"""


def recreate_tables(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(TABLES_SQL + ROWS_SQL)
    fleet.add_devices("ana", "ben")
    fleet.execute_sql("ana", "PRAGMA foreign_keys = ON; DROP TABLE job; DROP TABLE line;" + TABLES_SQL)
    fleet.execute_sql("ana", "INSERT INTO job VALUES (7, 'new')")
    if not is_control:
        fleet.execute_sql("ana", "INSERT INTO line VALUES (7, 7, 70)")

    sync_result = fleet.run_command("sync", "ana", expected_code=1)
    repair_result = fleet.run_command("repair", "ana", expected_code=None)
    fleet.sync_all()

    details = {
        "first_sync": sync_result.stdout,
        "repair_exit_code": repair_result.returncode,
        "local_tables": fleet.query_rows("ana", "SELECT name FROM sqlite_schema WHERE name GLOB 'local_*'"),
    }
    actual_rows = fleet.query_rows("ben", "SELECT id FROM line WHERE id < 7")
    check_equal(actual_rows, [(1,), (2,), (3,)], f"the earlier lines at site=ben, {details}")


run_scenario(recreate_tables)
