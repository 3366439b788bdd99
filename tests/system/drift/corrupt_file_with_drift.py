#!/usr/bin/env python3
"""OPS-7, OPS-11: data.db has drift and a corrupt page. The runbook's sync and repair must bring the site back."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_true, run_scenario
from support.recovery import JOB_SQL, corrupt_table

ARCHIVE_SQL = "CREATE TABLE archive(id INTEGER PRIMARY KEY, note TEXT); INSERT INTO archive VALUES (1, 'old');"


def recover_file_with_drift(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SQL + ARCHIVE_SQL)
    fleet.add_devices("a")
    if not is_control:
        fleet.execute_sql("a", "ALTER TABLE job ADD COLUMN note TEXT")
    corrupt_table(fleet, "a", "archive")
    for command in ("sync", "repair", "sync", "repair"):
        fleet.run_command(command, "a", expected_code=None)
    result = fleet.run_command("sync", "a", expected_code=None)
    check_true(result.returncode == 0, f"sync still fails: {result.stderr}")


run_scenario(recover_file_with_drift)
