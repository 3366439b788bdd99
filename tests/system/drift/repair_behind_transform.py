#!/usr/bin/env python3
"""OPS-11, P2: a site with drift has not applied a published transform. repair must restore the table's values."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, run_scenario
from support.recovery import JOB_SQL, try_sync_all


def repair_dropped_table(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SQL)
    fleet.add_devices("a")
    fleet.execute_sql("a", "DROP TABLE job")
    if is_control:
        fleet.run_command("repair", "a")
    fleet.publish_migration("UPDATE job SET price = price * 100;")  # The drift keeps site a on version 1.
    fleet.run_command("sync", "a", expected_code=None)
    fleet.run_command("repair", "a")
    try_sync_all(fleet)
    fleet.check_all_devices("SELECT id, price FROM job", [(1, 1000), (2, 2000)])


run_scenario(repair_dropped_table)
