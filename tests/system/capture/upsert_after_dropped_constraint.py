#!/usr/bin/env python3
"""An INSERT that matches two rows fails if the table's definition no longer shows the order of its constraints.

The manual's migration lifts that restriction. The control drops no constraint.
"""

import sqlite3
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario

SCHEMA_SQL = "CREATE TABLE part(name TEXT UNIQUE, code INT PRIMARY KEY, serial TEXT UNIQUE, stock INT)"
UPSERT_SQL = "INSERT INTO part VALUES ('c', 1, 'S2', 0) ON CONFLICT DO UPDATE SET stock = 1 WHERE code = 2"


def run_upserts(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.execute_sql("hq", "INSERT INTO part VALUES ('a', 1, 'S1', 0), ('b', 2, 'S2', 0)")
    if not is_control:
        fleet.publish_migration("DROP INDEX unique_part_name")
        message = ""
        try:
            fleet.execute_sql("hq", UPSERT_SQL)
        except sqlite3.IntegrityError as error:
            message = str(error)
        check_equal("DELETE one of them first" in message, True, f"refusal in message={message}")
        fleet.publish_migration("DROP INDEX unique_part_serial; CREATE UNIQUE INDEX part_serial ON part(serial)")
    fleet.execute_sql("hq", UPSERT_SQL)
    check_equal(fleet.query_rows("hq", "SELECT code, stock FROM part ORDER BY code"), [(1, 0), (2, 1)], "rows")


run_scenario(run_upserts)
