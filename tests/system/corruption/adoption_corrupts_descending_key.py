#!/usr/bin/env python3
"""SCHEMA-15: `init --from` must keep a file valid whose key has a DESC column and a redundant UNIQUE."""

import contextlib
import sqlite3
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario

SCHEMA = """
CREATE TABLE reading(meter TEXT, day INTEGER, kwh INTEGER, UNIQUE (meter, day), PRIMARY KEY (meter, day {order}))
  WITHOUT ROWID;
INSERT INTO reading VALUES ('M1', 1, 10), ('M1', 2, 20), ('M1', 3, 30), ('M1', 4, 40), ('M1', 5, 50);
"""


def adopt_descending_key(fleet: Fleet, is_control: bool) -> None:
    base_database = fleet.root / "base.db"
    with contextlib.closing(sqlite3.connect(base_database)) as connection:
        connection.executescript(SCHEMA.format(order="ASC" if is_control else "DESC"))
        assert connection.execute("PRAGMA integrity_check").fetchall() == [("ok",)]
    if fleet.run_command("init", "hq", "--from", base_database, "--check", expected_code=None).returncode == 1:
        return  # A refusal keeps the promise.
    fleet.run_command("init", "hq", "--from", base_database)
    found_rows = [
        row
        for day in range(1, 6)
        for row in fleet.query_rows("hq", f"SELECT kwh FROM reading WHERE meter = 'M1' AND day = {day}")
    ]
    check_equal(found_rows, [(10,), (20,), (30,), (40,), (50,)], "rows that hq finds by key")


run_scenario(adopt_descending_key)
