#!/usr/bin/env python3
"""P2, SCHEMA-15: an adopted column default that SQLite versions read differently must be refused, or converge."""

import contextlib
import sqlite3
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, SetupError, check_equal, run_scenario

SCHEMA = """
CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT);
INSERT INTO job VALUES (1, 'new');
ALTER TABLE job ADD factor {declared_type} DEFAULT 3.0;
"""
QUERY = "SELECT state, factor, factor / 2 FROM job"


def adopt_added_column(fleet: Fleet, is_control: bool) -> None:
    if sqlite3.sqlite_version_info[:2] != (3, 40):
        raise SetupError(f"sqlite_version={sqlite3.sqlite_version}, and the scenario needs a 3.40 client")
    base_database = fleet.root / "base.db"
    with contextlib.closing(sqlite3.connect(base_database)) as connection:
        connection.executescript(SCHEMA.format(declared_type="REAL" if is_control else ""))
    if fleet.run_command("init", "hq", "--from", base_database, "--check", expected_code=None).returncode == 1:
        return  # A refusal keeps the promise.
    fleet.start_headquarters(base_database=base_database)
    fleet.add_devices("a")
    fleet.execute_sql("a", "UPDATE job SET state = 'done'")
    exit_codes = [fleet.run_command("sync", "a", expected_code=None).returncode for _ in range(3)]
    check_equal(
        (fleet.query_rows("a", QUERY), exit_codes),
        (fleet.query_rows("hq", QUERY), [0, 0, 0]),
        "a's row and sync exit codes, against hq's row",
    )


run_scenario(adopt_added_column)
