#!/usr/bin/env python3
"""P1, P9: sync is killed while it replaces a corrupt data.db. The next sync must still send the readable edit."""

import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, run_scenario
from support import ARCHIVE_SQL, corrupt_table


def kill_during_replacement(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT);" + ARCHIVE_SQL)
    fleet.add_devices("a", "b")
    fleet.sync_all()
    fleet.execute_sql("a", "INSERT INTO job VALUES (1, 'unsent')")
    corrupt_table(fleet, "a", "_syncline_vector")
    if not is_control:  # The trigger: SIGKILL in place of the rename that publishes the new file.
        calls = "?rename,renameat,renameat2"
        subprocess.run(
            [
                "strace",
                "-f",
                "-o",
                "/dev/null",
                "-P",
                fleet.root / "a/snapshots/download.db",
                "-e",
                f"trace={calls}",
                "-e",
                f"inject={calls}:error=EIO:signal=KILL",
                fleet.launcher,
                "sync",
                fleet.root / "a",
            ],
            timeout=300,
        )
    result = fleet.run_command("sync", "a")
    print("next sync:", result.stdout, result.stderr)
    fleet.sync_all()
    fleet.check_all_devices("SELECT * FROM job", [(1, "unsent")])


run_scenario(kill_during_replacement)
