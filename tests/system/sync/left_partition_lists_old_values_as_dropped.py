#!/usr/bin/env python3
"""P11, R2: only a value that reaches headquarters after its column's drop is listed as `dropped`.

A laptop writes and syncs a column for a while. Headquarters, which has all those values, drops the column, and the laptop
migrates. The laptop then leaves one of its partitions. In the control it keeps its subscription. All settings are the defaults.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario, wait_until
from support.clocks import FaketimeClocks, start_watch, stop_server
from support.partitions import start_regional_fleet

COMMIT_COUNT = 50


def leave_partition_after_drop(fleet: Fleet, is_control: bool) -> None:
    start_regional_fleet(fleet, rover="northland southland")
    fleet.run_command("join", "rover", "--credentials", fleet.root / "rover.credentials")
    start_watch(FaketimeClocks(fleet), "rover")
    for job_id in range(2, 2 + COMMIT_COUNT):
        fleet.execute_sql(
            "rover", f"INSERT INTO job VALUES ('northland', {job_id}, 'done'), ('southland', {job_id}, 'done')"
        )
        wait_until(
            lambda: fleet.query_rows("hq", "SELECT max(id) FROM job") == [(job_id,)], f"hq shows job_id={job_id}"
        )
    stop_server(fleet, "rover")
    fleet.publish_migration("ALTER TABLE job DROP state;")
    fleet.sync_device("rover")
    if not is_control:
        fleet.run_command("subscribe", "hq", "rover", "southland")
    for _ in range(2):
        fleet.sync_device("rover")
    check_equal(fleet.get_status("hq")["dropped_value_count"], 0, "the dropped_value_count of hq")


run_scenario(leave_partition_after_drop)
