#!/usr/bin/env python3
"""OPS-11, P2: repair --reference names a freshly synced, pinned site. It must not record writes that nobody made."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, run_scenario
from support.recovery import JOB_SQL


def repair_with_pinned_reference(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SQL)
    fleet.add_devices("a", "b")
    fleet.join_site("spare", "device")
    if not is_control:
        fleet.run_command("pin", "spare", 1)
    fleet.execute_sql("b", "UPDATE job SET price = 11 WHERE id = 1")  # The fleet's only edit.
    fleet.publish_migration("UPDATE job SET price = price * 100;")
    fleet.sync_device("a")
    fleet.sync_device("spare")
    fleet.run_command("repair", "a", "--reference", fleet.root / "spare/data.db", expected_code=None)
    fleet.sync_all()
    fleet.check_all_devices("SELECT id, price FROM job", [(1, 1100), (2, 2000)])


run_scenario(repair_with_pinned_reference)
