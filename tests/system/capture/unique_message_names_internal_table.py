#!/usr/bin/env python3
"""CLIENT-12: a plain client with SQLite's default foreign_keys = OFF gets SQLite's UNIQUE message."""

import sqlite3
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario


def insert_duplicate(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE part(id INTEGER PRIMARY KEY, serial TEXT UNIQUE, quantity INT)")
    fleet.add_devices("a")
    message = None
    try:
        fleet.execute_sql("a", f"PRAGMA foreign_keys = {is_control}; INSERT INTO part VALUES (1, 'S', 1), (2, 'S', 1)")
    except sqlite3.IntegrityError as error:
        message = str(error)
    check_equal(message, "UNIQUE constraint failed: part.serial", "error message")


run_scenario(insert_duplicate)
