#!/usr/bin/env python3
"""SCHEMA-1, SCHEMA-4: a migration can rename an accepted generated column. The control renames its input.

With --json the table is not STRICT, and the column extracts a JSON value.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario

STRICT_SQL = "CREATE TABLE line(id INTEGER PRIMARY KEY, input INT, price INT, output INT AS (input * price)) STRICT"
JSON_SQL = "CREATE TABLE line(id INTEGER PRIMARY KEY, input TEXT, output TEXT AS (input ->> '$.kind'))"


def rename_generated_column(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JSON_SQL if "--json" in sys.argv else STRICT_SQL)
    fleet.add_devices("a")
    column_name = "input" if is_control else "output"
    (fleet.root / "migrations/V2__rename.sql").write_text(f"ALTER TABLE line RENAME {column_name} TO renamed;")
    result = fleet.run_command("migrate", "hq", fleet.root / "migrations", "--yes", expected_code=None)
    check_equal(result.returncode, 0, f"exit code of migrate ({result.stderr})")
    fleet.sync_all()
    fleet.check_all_devices("SELECT renamed FROM line", [])


run_scenario(rename_generated_column)
