#!/usr/bin/env python3
"""P1, OPS-11: a replaced-N directory delivers 12-day-old edits while another laptop has drift. repair must not undo
them."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, run_scenario
from support.recovery import JOB_SQL, advance_clocks, drop_capture_triggers


def repair_behind_late_edits(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SQL)
    fleet.add_devices("a", "b")
    fleet.run_command("backup", "a", fleet.root / "a.backup")
    fleet.execute_sql("a", "INSERT INTO job VALUES (3, 'new', 30); UPDATE job SET price = 11 WHERE id = 1")
    fleet.run_command("restore", "a", fleet.root / "a.backup")
    advance_clocks(fleet, "+5d" if is_control else "+12d")  # A device's horizon is 10 days.
    for price in (21, 22):
        fleet.run_command("sql", "a", f"UPDATE job SET price = {price} WHERE id = 2")
        fleet.sync_all()

    drop_capture_triggers(fleet, "b", "job")  # Site b writes nothing.
    fleet.sync_device("a/replaced-1")
    fleet.run_command("sync", "b", expected_code=None)
    fleet.run_command("repair", "b")
    fleet.sync_all()
    fleet.check_all_devices("SELECT id, price FROM job", [(1, 11), (2, 22), (3, 30)])


run_scenario(repair_behind_late_edits)
