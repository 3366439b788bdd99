#!/usr/bin/env python3
"""OPS-10, OPS-12: `export` does not turn the cascade of a DROP TABLE, which `sync` withholds, into DELETE
statements."""

import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.sync_processes import try_sync
from fleet import Fleet, check_equal, run_scenario


def export_with_drift(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(
        """
        CREATE TABLE job(id INTEGER PRIMARY KEY); INSERT INTO job VALUES (1), (2);
        CREATE TABLE line(id INTEGER PRIMARY KEY, job_id INTEGER REFERENCES job ON DELETE CASCADE);
        INSERT INTO line VALUES (1, 1), (2, 2);
        CREATE TABLE note(id INTEGER PRIMARY KEY, body TEXT);"""
    )
    fleet.add_devices("a", "b")
    fleet.execute_sql("a", "INSERT INTO note VALUES (1, 'unsent')")
    if not is_control:
        fleet.execute_sql("a", "PRAGMA foreign_keys = ON; DROP TABLE job")  # The trigger.
    script_file = fleet.root / "unsent.sql"
    result = fleet.run_command("export", "a", script_file, expected_code=None)
    print(f"export: exit {result.returncode}: {result.stdout} {result.stderr}")
    if result.returncode == 0:
        subprocess.run(
            [fleet.launcher, "sql", fleet.root / "b"], input=script_file.read_bytes(), check=True, timeout=120
        )
    try_sync(fleet, "b")
    check_equal(fleet.query_rows("b", "SELECT * FROM line"), [(1, 1), (2, 2)], "lines at b")


run_scenario(export_with_drift)
