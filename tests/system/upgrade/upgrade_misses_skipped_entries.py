#!/usr/bin/env python3
"""P1, P7, P9: a device that skipped log entries under 0.2.0 resumes, although it holds no batch at the upgrade.

In the control the author writes, and the device pulls, once more before the upgrade.
"""

import contextlib
import sqlite3
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.sync_processes import start_watch, stop_server, try_sync
from fleet import LAUNCHER, Fleet, SetupError, check_equal, get_previous_launcher, run_scenario, wait_until

JOB_QUERY = "SELECT id FROM job"


def upgrade_after_skipped_entries(fleet: Fleet, is_control: bool) -> None:
    fleet.launcher = get_previous_launcher("0.2.0")
    fleet.start_headquarters("CREATE TABLE job(id INTEGER PRIMARY KEY);")
    fleet.add_devices("reader", "author")
    start_watch(fleet, "reader")

    def insert_job(site: str, job_id: int) -> None:
        fleet.execute_sql(site, f"INSERT INTO job VALUES ({job_id})")
        if site == "author":
            fleet.sync_device(site)
        time.sleep(3)

    with contextlib.closing(sqlite3.connect(fleet.root / "copy.db")) as copy, fleet.open_database("reader") as database:
        database.backup(copy)
        insert_job("author", 1)
        wait_until(lambda: fleet.query_rows("reader", JOB_QUERY) == [(1,)], "reader has job 1")
        arriving_ids = [2]  # As in restore/live_restore_skips_edits.py, but from another author.
        copy.backup(database, pages=1, progress=lambda *_: arriving_ids and insert_job("hq", arriving_ids.pop()))
    time.sleep(4)
    stop_server(fleet, "watch")
    if is_control:
        insert_job("author", 3)
    result = try_sync(fleet, "reader")
    # The background comparison can copy the row, which does not record its batch as applied.
    if (rows := fleet.query_rows("reader", JOB_QUERY)) != [(2,)] and "repaired 1 row" not in result.stderr:
        raise SetupError(f"0.2.0 did not skip job 1: {rows=}")

    stop_server(fleet, "hq")
    fleet.launcher = LAUNCHER
    fleet.start_server("hq")
    try_sync(fleet, "reader")
    if not is_control:
        insert_job("author", 3)
    exit_codes = [try_sync(fleet, "reader").returncode for _ in range(3)]
    held = fleet.query_rows("reader", "SELECT reason, edit_count FROM syncline_quarantine")
    check_equal(fleet.query_rows("reader", JOB_QUERY), [(1,), (2,), (3,)], f"reader's jobs with {exit_codes=}, {held=}")


run_scenario(upgrade_after_skipped_entries)
