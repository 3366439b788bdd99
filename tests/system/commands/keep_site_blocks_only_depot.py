#!/usr/bin/env python3
"""OPS-9, P7: the only depot has lost a row. After 'compare --keep site' it must have that row and the device's later
edits."""

import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, HEADQUARTERS, check_equal, run_scenario
from support.depot_links import poll_until
from support.recovery import JOB_SQL, try_sync_all


def keep_row_of_device(fleet: Fleet, is_control: bool) -> None:
    lost_id = 2 if is_control else 1  # Only row 1 has a row clock.
    fleet.start_headquarters(JOB_SQL)
    fleet.add_devices("a")
    fleet.execute_sql("a", "UPDATE job SET price = 11 WHERE id = 1")
    fleet.sync_all()
    subprocess.run(
        [
            "sqlite3",
            "-cmd",
            ".timeout 60000",
            "-cmd",
            ".dbconfig enable_trigger off",
            fleet.root / "hq/data.db",
            f"DELETE FROM job WHERE id = {lost_id}",
        ],
        check=True,
        capture_output=True,
    )
    fleet.run_command("compare", "a", "--keep", "site")
    try_sync_all(fleet)
    fleet.execute_sql("a", "INSERT INTO job VALUES (3, 'new', 30)")
    try_sync_all(fleet)
    fleet.run_command("compare", "a", "--keep", "site", expected_code=None)
    fleet.run_command("quarantine", HEADQUARTERS, "--retry")
    query, expected_rows = "SELECT id, price FROM job", [(1, 11), (2, 20), (3, 30)]
    poll_until(lambda: fleet.query_rows(HEADQUARTERS, query) == expected_rows, 60)
    check_equal(fleet.query_rows(HEADQUARTERS, query), expected_rows, "the depot's rows")


run_scenario(keep_row_of_device)
