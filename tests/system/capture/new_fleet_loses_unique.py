#!/usr/bin/env python3
"""MERGE-7: the runbook's new fleet, built from a replica's CREATE TABLE statements, still rejects duplicates, or `init` objects.

The control uses the application's original statement.
"""

import contextlib
import sqlite3
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario

SCHEMA_SQL = "CREATE TABLE meter(code TEXT PRIMARY KEY, serial TEXT UNIQUE)"


def adopt_exported_replica(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(f"{SCHEMA_SQL}; INSERT INTO meter VALUES ('m1', 's1')")
    fleet.add_devices("a")
    tables_sql = (
        SCHEMA_SQL if is_control else fleet.query_rows("a", "SELECT sql FROM sqlite_schema WHERE name = 'meter'")[0][0]
    )
    with contextlib.closing(sqlite3.connect(fleet.root / "export.db")) as connection:
        connection.executescript(
            f"{tables_sql}; ATTACH '{fleet.root}/a/data.db' AS old; INSERT INTO meter SELECT * FROM old.meter"
        )
    result = fleet.run_command("init", "new-hq", "--from", fleet.root / "export.db", expected_code=None)
    if result.returncode == 0 and "UNIQUE" not in result.stderr:
        with contextlib.suppress(sqlite3.IntegrityError):
            fleet.execute_sql("new-hq", "INSERT INTO meter VALUES ('m2', 's1')")
        check_equal(
            fleet.query_rows("new-hq", "SELECT count(*) FROM meter WHERE serial = 's1'"),
            [(1,)],
            "new-hq: rows with serial 's1'",
        )


run_scenario(adopt_exported_replica)
