#!/usr/bin/env python3
"""A single-row INSERT must evaluate the expression of its INTEGER PRIMARY KEY once, as plain SQLite does."""

import itertools
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario


def insert_computed_key(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(f"CREATE TABLE job(id {'BIGINT' if is_control else 'INTEGER'} PRIMARY KEY, note TEXT);")
    with fleet.open_database("hq") as connection:
        connection.create_function("next_key", 0, itertools.count(1).__next__)
        for _ in range(2):
            connection.execute("INSERT INTO job VALUES (next_key(), 'new')")
    check_equal(fleet.query_rows("hq", "SELECT id FROM job ORDER BY id"), [(1,), (2,)], "keys")


run_scenario(insert_computed_key)
