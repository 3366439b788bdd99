#!/usr/bin/env python3
"""CLIENT-12: duplicates meet a TEMP trigger and a NOT NULL that declares REPLACE. The results must be plain
SQLite's."""

import contextlib
import sqlite3
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario

SCHEMA_SQL = """
CREATE TABLE part(id INTEGER PRIMARY KEY, serial TEXT UNIQUE, quantity INTEGER);
CREATE TABLE tag(id INTEGER PRIMARY KEY, name TEXT UNIQUE, rank INTEGER NOT NULL ON CONFLICT REPLACE DEFAULT 0);
INSERT INTO part VALUES (1, 'S-1', 10);
INSERT INTO tag VALUES (1, 'urgent', 1);
"""


def run_statements(connection: sqlite3.Connection, statements: list[str]) -> list[object]:
    outcomes: list[object] = []
    for statement in statements:
        try:
            outcomes.append(connection.execute(statement).rowcount)
        except sqlite3.IntegrityError:
            outcomes.append("constraint error")
    return outcomes


def insert_duplicates(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("a")
    value = "1" if is_control else "NULL"
    statements = [
        "CREATE TEMP TRIGGER return_early AFTER INSERT ON part BEGIN SELECT RAISE(IGNORE) WHERE NEW.quantity IS NULL; END",
        f"INSERT INTO part VALUES (2, 'S-1', {value})",
        f"INSERT INTO tag VALUES (2, 'urgent', {value}) ON CONFLICT DO NOTHING",
    ]
    with fleet.open_database("a") as replica, contextlib.closing(
        sqlite3.connect(":memory:", isolation_level=None)
    ) as plain:
        plain.executescript(SCHEMA_SQL)
        check_equal(run_statements(replica, statements), run_statements(plain, statements), "row counts")


run_scenario(insert_duplicates)
