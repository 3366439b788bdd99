#!/usr/bin/env python3
"""C2: an UPDATE OR ABORT that violates nothing succeeds, as in plain SQLite.

Trigger: in the same millisecond, an INSERT OR IGNORE has matched an exempt row and another row.
"""

import sqlite3
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario

SCHEMA_SQL = "CREATE TABLE meter(id INTEGER PRIMARY KEY, tag TEXT UNIQUE, serial TEXT UNIQUE, reading INTEGER);"


def update_after_insert(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("a", "b")
    fleet.execute_sql("a", "INSERT INTO meter VALUES (1, 'one', 'S', 0), (3, 'three', 'T', 0)")
    fleet.execute_sql("b", "INSERT INTO meter VALUES (2, 'two', 'S', 0)")
    fleet.sync_all()
    failure_count = 0
    with fleet.open_database("a") as connection:
        connection.execute("BEGIN IMMEDIATE")
        connection.execute("DELETE FROM meter WHERE id = 1")
        for reading in range(200):
            if not is_control:
                connection.execute("INSERT OR IGNORE INTO meter VALUES (4, 'three', 'S', 0)")
            try:
                connection.execute("UPDATE OR ABORT meter SET reading = ? WHERE id = 3", [reading])
            except sqlite3.IntegrityError:
                failure_count += 1
    check_equal(failure_count, 0, "failed UPDATEs")


run_scenario(update_after_insert)
