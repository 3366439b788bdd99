#!/usr/bin/env python3
"""MERGE-7: `init` demands the UNIQUE constraint of a CREATE TABLE copied from a replica that 0.2.0 created.

Until this release has opened that replica, its text equals that of a table without the constraint, so no program
can detect the copy. The control creates the replica with this release.
"""

import contextlib
import sqlite3
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import LAUNCHER, Fleet, check_equal, check_open_promise, get_previous_launcher, run_scenario

SCHEMA_SQL = """
CREATE TABLE meter(code TEXT PRIMARY KEY, serial TEXT UNIQUE);
CREATE TABLE gauge(code TEXT PRIMARY KEY, serial TEXT);
"""


def read_definition(fleet: Fleet, table_name: str) -> str:
    [(table_sql,)] = fleet.query_rows("hq", f"SELECT sql FROM sqlite_schema WHERE name = '{table_name}'")
    return table_sql


def adopt_copied_definition(fleet: Fleet, is_control: bool) -> None:
    if not is_control:
        fleet.launcher = get_previous_launcher("0.2.0")
    with contextlib.closing(sqlite3.connect(fleet.root / "original.db")) as connection:
        connection.executescript(SCHEMA_SQL)
    fleet.run_command("init", "hq", "--from", fleet.root / "original.db")
    if not is_control:
        check_equal(read_definition(fleet, "meter").replace("meter", "gauge"), read_definition(fleet, "gauge"), "text")
    with contextlib.closing(sqlite3.connect(fleet.root / "unopened.db")) as connection:
        connection.executescript(read_definition(fleet, "meter"))
    fleet.launcher = LAUNCHER
    result = fleet.run_command("init", "other-hq", "--from", fleet.root / "unopened.db", expected_code=None)
    check_open_promise(result.returncode != 0, "init adopts the copied definition without its UNIQUE constraint")
    fleet.run_command("status", "hq")
    with contextlib.closing(sqlite3.connect(fleet.root / "export.db")) as connection:
        connection.executescript(read_definition(fleet, "meter"))
    result = fleet.run_command("init", "new-hq", "--from", fleet.root / "export.db", expected_code=None)
    check_equal(result.returncode != 0 and "UNIQUE" in result.stderr, True, "init refuses and names the constraint")


run_scenario(adopt_copied_definition)
