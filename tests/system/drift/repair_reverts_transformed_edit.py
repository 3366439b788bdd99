#!/usr/bin/env python3
"""P1, OPS-11: a late edit passes through a transform while another site has drift. repair must not undo that edit."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, run_scenario
from support.recovery import JOB_SQL, drop_capture_triggers


def repair_behind_late_edit(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SQL)
    fleet.add_devices("a", "b")
    fleet.execute_sql("b", "UPDATE job SET price = 11 WHERE id = 1")  # The fleet's only edit.
    fleet.publish_migration("UPDATE job SET price = price * 100;")
    if is_control:
        fleet.sync_device("b")
    fleet.sync_device("a")
    drop_capture_triggers(fleet, "a", "job")
    fleet.sync_device("b")
    fleet.run_command("sync", "a", expected_code=None)
    fleet.run_command("repair", "a")
    fleet.sync_all()
    fleet.check_all_devices("SELECT id, price FROM job", [(1, 1100), (2, 2000)])


run_scenario(repair_behind_late_edit)
