#!/usr/bin/env python3
"""A UNIQUE constraint on a replica must treat an upsert as plain SQLite does."""

import contextlib
import sqlite3
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario


SCHEMA_SQL = """
CREATE TABLE part(id INTEGER PRIMARY KEY, serial TEXT UNIQUE, stock INTEGER);
CREATE TABLE tool(id INTEGER PRIMARY KEY ON CONFLICT REPLACE, serial TEXT UNIQUE, stock INTEGER);
INSERT INTO part VALUES (1, 'x', 0), (2, 'y', 0);
INSERT INTO tool SELECT * FROM part;
"""


def run_upsert(connection: sqlite3.Connection, table: str, row: tuple[int, str], target: str) -> object:
    try:
        connection.execute(f"INSERT INTO {table} VALUES (?, ?, 0) ON CONFLICT{target} DO UPDATE SET stock = 1", row)
    except sqlite3.IntegrityError as error:
        return str(error)
    return connection.execute(f"SELECT * FROM {table} ORDER BY id").fetchall()


def compare_upserts(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    serial = "z" if is_control else "y"  # The trigger: another row has the serial.
    cases = [("tool", (1, serial), "(id)"), ("part", (3, serial), "")]
    with contextlib.closing(sqlite3.connect(":memory:")) as plain, fleet.open_database("hq") as replica:
        plain.executescript(SCHEMA_SQL)
        check_equal(
            [run_upsert(replica, *case) for case in cases], [run_upsert(plain, *case) for case in cases], "results"
        )


run_scenario(compare_upserts)
