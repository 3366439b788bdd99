#!/usr/bin/env python3
"""P1, P9, OPS-6: a watching device fetches a damaged record of log.db again, or reports that it lacks the edit."""

import contextlib
import sqlite3
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.sync_processes import JOB_SQL, read_log, start_watch
from fleet import Fleet, check_true, run_scenario, wait_until

MARKER = "7fQz9-kP2xW"


def damage_unmerged_record(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SQL)
    fleet.add_devices("a")
    start_watch(fleet, "a")
    time.sleep(2)
    wal_file = fleet.root / "a/log.db-wal"
    with fleet.open_database("a") as application:
        application.execute("BEGIN IMMEDIATE")  # Delays the first merge, so that the second record waits in the log.
        fleet.execute_sql("hq", "UPDATE job SET state = 'open' WHERE id = 1")
        time.sleep(2)
        fleet.execute_sql("hq", f"UPDATE job SET state = '{MARKER}' WHERE id = 2")
        wait_until(lambda: MARKER.encode() in wal_file.read_bytes(), "the record is in log.db")
        time.sleep(1)
        if not is_control:  # The trigger.
            with open(wal_file, "r+b") as wal:
                wal.seek(wal.read().rindex(MARKER.encode()))
                wal.write(b"8")
            with contextlib.closing(sqlite3.connect(fleet.root / "a/log.db", timeout=60)) as log:
                log.execute("PRAGMA wal_checkpoint(TRUNCATE)")  # Makes every connection drop its cached, intact page.
        application.execute("COMMIT")
    time.sleep(75)
    rows = fleet.query_rows("a", "SELECT state FROM job WHERE id = 2")
    problems = fleet.query_rows("a", "SELECT sync_problem FROM syncline_status")
    print(read_log(fleet, "watch"))
    check_true(rows == [(MARKER,)] or problems != [(None,)], f"after 75 s: state={rows}, sync_problem={problems}")


run_scenario(damage_unmerged_record)
