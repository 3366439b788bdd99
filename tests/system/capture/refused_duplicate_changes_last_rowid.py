#!/usr/bin/env python3
"""CLIENT-12: as in SQLite, an INSERT that a UNIQUE constraint refuses must not change last_insert_rowid().

Trigger: the row duplicates a UNIQUE column. The control duplicates the primary key.
"""

import contextlib
import sqlite3
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, HEADQUARTERS, check_equal, run_scenario


def insert_duplicate_row(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE meter(id INTEGER PRIMARY KEY, serial TEXT UNIQUE)")
    with fleet.open_database(HEADQUARTERS) as connection:
        connection.executescript("PRAGMA foreign_keys = ON; INSERT INTO meter VALUES (7, 'A')")
        with contextlib.suppress(sqlite3.IntegrityError):
            connection.execute("INSERT INTO meter VALUES (?, ?)", (7, "B") if is_control else (None, "A"))
        check_equal(connection.execute("SELECT last_insert_rowid()").fetchone(), (7,), "last_insert_rowid()")


run_scenario(insert_duplicate_row)
