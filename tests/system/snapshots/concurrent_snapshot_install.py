#!/usr/bin/env python3
"""P1, P4: two syncs fetch a lost data.db, and one is slow. A commit after the first has finished must survive."""

import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, run_scenario, wait_until
from support.driver_scenarios import ARCHIVE_SQL


def install_snapshot_twice(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT);" + ARCHIVE_SQL)
    fleet.add_devices("a", "b")
    fleet.sync_all()
    for file in (fleet.root / "a").glob("data.db*"):
        file.unlink()
    wal_file = fleet.root / "a/snapshots/download.db-wal"
    # One fsync of the downloaded file takes 15 s.
    slow_sync = subprocess.Popen(
        [
            "strace",
            "-f",
            "-o",
            "/dev/null",
            "-P",
            wal_file,
            "-e",
            "trace=fsync,fdatasync",
            "-e",
            "inject=fsync,fdatasync:delay_enter=15s:when=1",
            fleet.launcher,
            "sync",
            fleet.root / "a",
        ]
    )
    try:
        wait_until(wal_file.exists, "the slow sync opens its snapshot")
        if is_control:
            slow_sync.wait(300)
        fleet.sync_device("a")
        fleet.execute_sql("a", "INSERT INTO job VALUES (1, 'committed')")
    finally:
        print("slow sync: exit", slow_sync.wait(300))
    fleet.sync_all()
    fleet.check_all_devices("SELECT * FROM job", [(1, "committed")])
    fleet.execute_sql("a", "INSERT INTO job VALUES (2, 'pushed')")
    fleet.execute_sql("b", "INSERT INTO job VALUES (3, 'pulled')")
    fleet.sync_all()
    fleet.check_all_devices("SELECT id FROM job", [(1,), (2,), (3,)])


run_scenario(install_snapshot_twice)
