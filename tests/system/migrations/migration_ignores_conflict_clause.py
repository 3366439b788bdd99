#!/usr/bin/env python3
"""SCHEMA-5, SCHEMA-8: a migration's INSERT must follow the table's UNIQUE ON CONFLICT IGNORE, as in plain SQLite."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import HEADQUARTERS, LAUNCHER, Fleet, check_equal, get_previous_launcher, run_scenario


def run_seed_migration(fleet: Fleet, is_control: bool) -> None:
    fleet.launcher = get_previous_launcher("0.3.0")  # Later releases refuse the declaration.
    fleet.start_headquarters(
        "CREATE TABLE tag(id INTEGER PRIMARY KEY, name TEXT UNIQUE ON CONFLICT IGNORE);"
        "INSERT INTO tag VALUES (1, 'a');"
    )
    fleet.kill_server(HEADQUARTERS)
    fleet.launcher = LAUNCHER
    fleet.start_server(HEADQUARTERS)
    verb = "INSERT OR IGNORE" if is_control else "INSERT"
    (fleet.root / "migrations/V2__seed.sql").write_text(
        f"PRAGMA syncline_corrections = OFF; {verb} INTO tag VALUES (2, 'a'), (3, 'b');"
    )
    result = fleet.run_command("migrate", HEADQUARTERS, fleet.root / "migrations", "--yes", expected_code=None)
    check_equal(
        fleet.query_rows(HEADQUARTERS, "SELECT * FROM tag ORDER BY id"), [(1, "a"), (3, "b")], f"tag ({result.stderr})"
    )


run_scenario(run_seed_migration)
