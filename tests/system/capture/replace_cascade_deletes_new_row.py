#!/usr/bin/env python3
"""CLIENT-12, B1: a REPLACE whose row references the row that it replaces fails in SQLite, and changes nothing.

Trigger: the row duplicates one row's key and its parent's UNIQUE number. The control duplicates only the key.
"""

import contextlib
import sqlite3
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import HEADQUARTERS, Fleet, check_equal, run_scenario

SCHEMA_SQL = """
CREATE TABLE invoice(id INTEGER PRIMARY KEY, number TEXT UNIQUE, original_id INT REFERENCES invoice ON DELETE CASCADE);
INSERT INTO invoice VALUES (1, 'A-1', NULL), (2, 'A-2', NULL);
"""


def replace_invoice(connection: sqlite3.Connection, number: str) -> tuple[str, list[tuple[object, ...]]]:
    connection.execute("PRAGMA foreign_keys = ON")
    try:
        connection.execute("INSERT OR REPLACE INTO invoice VALUES (2, ?, 1)", [number])
        outcome = "committed"
    except sqlite3.IntegrityError:
        outcome = "refused"
    return outcome, connection.execute("SELECT * FROM invoice ORDER BY id").fetchall()


def compare_with_sqlite(fleet: Fleet, is_control: bool) -> None:
    number = "A-2" if is_control else "A-1"
    with contextlib.closing(sqlite3.connect(":memory:", isolation_level=None)) as reference:
        reference.executescript(SCHEMA_SQL)
        expected = replace_invoice(reference, number)
    fleet.start_headquarters(SCHEMA_SQL)
    with fleet.open_database(HEADQUARTERS) as connection:
        check_equal(replace_invoice(connection, number), expected, "outcome and rows")


run_scenario(compare_with_sqlite)
