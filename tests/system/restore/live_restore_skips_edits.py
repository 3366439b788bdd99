#!/usr/bin/env python3
"""P1, P7, OPS-6: a device whose data.db is restored in place under sync --watch fetches what it lacks."""

import contextlib
import sqlite3
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import LAUNCHER, Fleet, check_equal, run_scenario, wait_until


def restore_during_merge(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE job(id INTEGER PRIMARY KEY);")
    fleet.add_devices("a")
    fleet.servers["a"] = subprocess.Popen(
        [LAUNCHER, "sync", fleet.root / "a", "--watch"],
        stdin=subprocess.DEVNULL,
        stdout=subprocess.DEVNULL,
        start_new_session=True,
    )

    def insert_job(job_id: int) -> None:
        fleet.execute_sql("hq", f"INSERT INTO job VALUES ({job_id})")
        time.sleep(2)

    with contextlib.closing(sqlite3.connect(fleet.root / "copy.db")) as copy, fleet.open_database("a") as database:
        database.backup(copy)  # As the sqlite3 shell's .backup.
        insert_job(1)
        wait_until(lambda: fleet.query_rows("a", "SELECT id FROM job") == [(1,)], "a has job 1")
        # The trigger: job 2 arrives while the restore holds the write lock, as it does for seconds on a large file.
        arriving_ids = [] if is_control else [2]
        copy.backup(
            database, pages=1, progress=lambda *_: arriving_ids and insert_job(arriving_ids.pop())
        )  # As .restore.
    time.sleep(4)
    if is_control:
        insert_job(2)
    insert_job(3)
    fleet.kill_server("a")
    insert_job(4)
    codes = [fleet.run_command("sync", "a", expected_code=None).returncode for _ in range(3)]
    held = fleet.query_rows("a", "SELECT reason, edit_count FROM syncline_quarantine")
    check_equal(
        fleet.query_rows("a", "SELECT id FROM job"),
        [(1,), (2,), (3,), (4,)],
        f"a's jobs after syncs with exit codes {codes}, holding {held}",
    )


run_scenario(restore_during_merge)
