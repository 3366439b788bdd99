#!/usr/bin/env python3
"""B1, B6: an offline UPDATE of a row reaches that row.

Trigger: headquarters has meanwhile moved the row to another partition.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario, wait_until
from support.sync_processes import try_sync
from support.partitions import start_regional_fleet


def update_moved_row(fleet: Fleet, is_control: bool) -> None:
    start_regional_fleet(fleet, a="northland")
    fleet.execute_sql("hq", "INSERT INTO job VALUES ('northland', 7, 'new')")
    fleet.run_command("join", "a", "--credentials", fleet.root / "a.credentials")
    wait_until(lambda: try_sync(fleet, "a") and fleet.query_rows("a", "SELECT 1 FROM job WHERE id = 7"), "a has job 7")
    if not is_control:
        fleet.execute_sql("hq", "UPDATE job SET region = 'southland' WHERE id = 7")
    fleet.execute_sql("a", "UPDATE job SET state = 'done' WHERE id = 7; INSERT INTO part VALUES (2, 'pump')")
    fleet.sync_device("a")
    wait_until(lambda: fleet.query_rows("hq", "SELECT 1 FROM part WHERE id = 2"), "hq has merged the edits")
    check_equal(fleet.query_rows("hq", "SELECT state FROM job WHERE id = 7"), [("done",)], "state of job 7 at hq")


run_scenario(update_moved_row)
