#!/usr/bin/env python3
"""CLIENT-12: a plain client's refused duplicate never commits, also if it turns defer_foreign_keys on and off."""

import contextlib
import sqlite3
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario


def insert_duplicate(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(
        "CREATE TABLE part(id INTEGER PRIMARY KEY, serial TEXT UNIQUE, quantity INT); INSERT INTO part VALUES (1, 'S', 1)"
    )
    fleet.add_devices("a")
    with fleet.open_database("a") as connection:
        connection.executescript(
            "PRAGMA foreign_keys = ON; CREATE TEMP TRIGGER limit_quantity AFTER UPDATE ON part WHEN NEW.quantity > 999"
            " BEGIN SELECT RAISE(FAIL, 'quantity exceeds 999'); END;"
            f" BEGIN; PRAGMA defer_foreign_keys = {not is_control}"
        )
        with contextlib.suppress(sqlite3.IntegrityError):
            connection.execute("INSERT INTO part VALUES (2, 'S', 1)")
        connection.execute("PRAGMA defer_foreign_keys = OFF")
        connection.execute("COMMIT")
    check_equal(fleet.query_rows("a", "SELECT * FROM part"), [(1, "S", 1)], "rows")


run_scenario(insert_duplicate)
