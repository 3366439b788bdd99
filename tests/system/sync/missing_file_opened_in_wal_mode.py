#!/usr/bin/env python3
"""P7, OPS-6: `sync` fetches a lost data.db again although the application has opened the path with journal_mode=WAL."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.sync_processes import JOB_SQL, try_sync
from fleet import Fleet, check_equal, run_scenario


def fetch_missing_database(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SQL)
    fleet.add_devices("a")
    fleet.sync_device("a")
    for database_file in (fleet.root / "a").glob("data.db*"):
        database_file.unlink()
    fleet.execute_sql("a", "SELECT 1" if is_control else "PRAGMA journal_mode = WAL")  # The trigger.
    exit_codes = [try_sync(fleet, "a").returncode for _ in range(2)]
    check_equal(exit_codes[-1], 0, "exit code of the second sync")
    check_equal(fleet.query_rows("a", "SELECT count(*) FROM job"), [(2,)], "jobs at a")


run_scenario(fetch_missing_database)
