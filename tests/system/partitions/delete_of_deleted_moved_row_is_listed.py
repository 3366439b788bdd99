#!/usr/bin/env python3
"""R1: a DELETE is listed as `concurrent_move` only while the new partition has the row.

A laptop deletes a job offline. Headquarters moves that job to `southland`, and then deletes it.
Trigger: the laptop does not hold `southland`. In the control it does.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario, wait_until
from support.partitions import start_regional_fleet
from support.sync_processes import try_sync


def delete_moved_row(fleet: Fleet, is_control: bool) -> None:
    start_regional_fleet(fleet, van="northland southland" if is_control else "northland")
    fleet.execute_sql("hq", "INSERT INTO job VALUES ('northland', 2, 'new')")
    fleet.run_command("join", "van", "--credentials", fleet.root / "van.credentials")
    wait_until(lambda: try_sync(fleet, "van") and fleet.query_rows("van", "SELECT 1 FROM job WHERE id = 2"), "job 2")
    fleet.execute_sql("van", "DELETE FROM job WHERE id = 2")
    fleet.execute_sql("hq", "UPDATE job SET region = 'southland' WHERE id = 2")
    fleet.execute_sql("hq", "DELETE FROM job WHERE id = 2; INSERT INTO part VALUES (2, 'last')")
    wait_until(lambda: try_sync(fleet, "van") and fleet.query_rows("van", "SELECT 1 FROM part WHERE id = 2"), "part 2")
    check_equal(fleet.query_rows("van", "SELECT kind FROM syncline_conflicts"), [], "the conflicts of van")


run_scenario(delete_moved_row)
