#!/usr/bin/env python3
"""SCHEMA-5, SCHEMA-7: a rebuilt table must follow its declared NOT NULL ON CONFLICT REPLACE, as in SQLite.

Trigger: the rebuild adds that constraint. In the control the table has it from version 1.
"""

import sqlite3
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import HEADQUARTERS, Fleet, PromiseViolation, check_equal, run_scenario

CONSTRAINT_SQL = "NOT NULL ON CONFLICT REPLACE DEFAULT 1"


def insert_null(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(
        f"CREATE TABLE line(id INTEGER PRIMARY KEY, quantity INT {CONSTRAINT_SQL if is_control else ''})"
    )
    fleet.publish_migration(
        f"CREATE TABLE new_line(id INTEGER PRIMARY KEY, quantity INT {CONSTRAINT_SQL});"
        "INSERT INTO new_line SELECT * FROM line; DROP TABLE line; ALTER TABLE new_line RENAME TO line;"
    )
    try:
        fleet.execute_sql(HEADQUARTERS, "INSERT INTO line VALUES (1, NULL)")
    except sqlite3.IntegrityError as error:
        raise PromiseViolation(f"the INSERT must store the default, but failed: {error}")
    check_equal(fleet.query_rows(HEADQUARTERS, "SELECT * FROM line"), [(1, 1)], "rows of line")


run_scenario(insert_null)
