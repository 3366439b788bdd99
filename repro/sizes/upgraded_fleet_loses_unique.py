#!/usr/bin/env python3
"""MERGE-7: `init` keeps or demands the UNIQUE constraint of a CREATE TABLE copied from a replica that 0.2.0 created."""

import contextlib
import sqlite3
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import LAUNCHER, Fleet, check_equal, get_previous_launcher, run_scenario


def adopt_copied_definition(fleet: Fleet, is_control: bool) -> None:
    if not is_control:
        fleet.launcher = get_previous_launcher("0.2.0")
    fleet.start_headquarters("CREATE TABLE meter(code TEXT PRIMARY KEY, serial TEXT UNIQUE)")
    [(table_sql,)] = fleet.query_rows("hq", "SELECT sql FROM sqlite_schema WHERE name = 'meter'")
    with contextlib.closing(sqlite3.connect(fleet.root / "export.db")) as connection:
        connection.executescript(table_sql)
    fleet.launcher = LAUNCHER
    result = fleet.run_command("init", "new-hq", "--from", fleet.root / "export.db", expected_code=None)
    check_equal("UNIQUE" in result.stderr, True, "init names the missing constraint")


run_scenario(adopt_copied_definition)
