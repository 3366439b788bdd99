#!/usr/bin/env python3
"""OPS-1, OPS-3: restore is killed between two renames and repeated. Each replaced-N with unsent edits must still
sync."""

import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, SetupError, run_scenario
from support import JOB_SQL


def repeat_killed_restore(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SQL)
    fleet.add_devices("a", "b")
    backup_file = fleet.root / "a.backup"
    fleet.run_command("backup", "a", backup_file)
    fleet.execute_sql("a", "UPDATE job SET price = 11 WHERE id = 1")
    if not is_control:
        # strace sends SIGKILL when restore is about to move control.db, after it has moved data.db.
        result = subprocess.run(
            [
                "strace",
                "-f",
                "-qq",
                "-P",
                fleet.root / "a/control.db",
                "-e",
                "trace=/^rename",
                "-e",
                "inject=/^rename:signal=KILL",
                fleet.launcher,
                "restore",
                fleet.root / "a",
                backup_file,
            ],
            capture_output=True,
        )
        if result.returncode != -9:
            raise SetupError(f"restore was not killed: exit {result.returncode}")
    fleet.run_command("restore", "a", backup_file)
    for directory in sorted((fleet.root / "a").glob("replaced-*")):
        fleet.run_command("sync", f"a/{directory.name}", expected_code=None)
    fleet.sync_all()
    fleet.check_all_devices("SELECT price FROM job WHERE id = 1", [(11,)])


run_scenario(repeat_killed_restore)
