#!/usr/bin/env python3
"""A single-row INSERT evaluates the expression of its INTEGER PRIMARY KEY twice, as plain SQLite does for any table
with a BEFORE INSERT trigger. The stored keys replicate. The control uses INSERT ... SELECT, which evaluates it once."""

import contextlib
import itertools
import sqlite3
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, check_open_promise, run_scenario

SCHEMA_SQL = "CREATE TABLE job(id INTEGER PRIMARY KEY, note TEXT);"


def insert_rows(connection: sqlite3.Connection, source_sql: str) -> list[tuple[int]]:
    connection.create_function("next_key", 0, itertools.count(1).__next__)
    return [connection.execute(f"INSERT INTO job {source_sql} RETURNING id").fetchall()[0] for _ in range(2)]


def insert_computed_key(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("a", "b")
    source_sql = "SELECT next_key(), 'new'" if is_control else "VALUES (next_key(), 'new')"
    expected_keys = [(1,), (2,)] if is_control else [(2,), (4,)]
    with contextlib.closing(sqlite3.connect(":memory:")) as plain, fleet.open_database("a") as replica:
        plain.executescript(SCHEMA_SQL + "CREATE TRIGGER no_effect BEFORE INSERT ON job BEGIN SELECT 1; END")
        check_equal(insert_rows(plain, source_sql), expected_keys, "keys that plain SQLite returns")
        check_equal(insert_rows(replica, source_sql), expected_keys, "keys that the replica returns")
    fleet.sync_device("a")
    fleet.sync_device("b")
    check_equal(fleet.query_rows("b", "SELECT id FROM job ORDER BY id"), expected_keys, "replicated keys")
    check_open_promise(fleet.query_rows("b", "SELECT min(id) FROM job") == [(1,)], "the key expression ran twice")


run_scenario(insert_computed_key)
