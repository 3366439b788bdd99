#!/usr/bin/env python3
"""OPS-11, SCHEMA-6: repair runs after a transform was published. It must record a missed write of that column."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, run_scenario
from support.recovery import JOB_SQL, drop_capture_triggers, try_sync_all


def repair_missed_write(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SQL)
    fleet.add_devices("a", "b")
    drop_capture_triggers(fleet, "a", "job")
    fleet.execute_sql("a", "UPDATE job SET price = 11 WHERE id = 1")
    if is_control:
        fleet.run_command("repair", "a")
    fleet.publish_migration("UPDATE job SET price = price * 100;")  # The drift keeps site a on version 1.
    fleet.run_command("sync", "a", expected_code=None)
    fleet.run_command("repair", "a")
    try_sync_all(fleet)
    try_sync_all(fleet)
    fleet.check_all_devices("SELECT id, price FROM job", [(1, 1100), (2, 2000)])


run_scenario(repair_missed_write)
