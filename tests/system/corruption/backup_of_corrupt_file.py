#!/usr/bin/env python3
"""OPS-2: data.db of headquarters has a corrupt page. backup must fail, or write a file that restore accepts."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, HEADQUARTERS, check_true, run_scenario
from support.recovery import JOB_SQL, corrupt_table, stop_server


def restore_latest_backup(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SQL)
    backup_file = fleet.root / "hq.backup"
    fleet.run_command("backup", HEADQUARTERS, backup_file)
    stop_server(fleet, HEADQUARTERS)
    if not is_control:
        corrupt_table(fleet, HEADQUARTERS, "job")
    backup = fleet.run_command("backup", HEADQUARTERS, backup_file, expected_code=None)
    restore = fleet.run_command("restore", HEADQUARTERS, backup_file, expected_code=None)
    check_true(
        restore.returncode == 0,
        f"backup exited with {backup.returncode} and replaced a valid backup; restore fails: {restore.stderr}",
    )


run_scenario(restore_latest_backup)
