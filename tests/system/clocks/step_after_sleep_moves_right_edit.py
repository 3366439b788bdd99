#!/usr/bin/env python3
"""P5, K2: an edit under a right clock keeps its time.

Trigger: a laptop sleeps, its clock is stepped without a time service, and it reboots before its next sync. On "back" the
step is a wrong one after the edit. On "forward" it precedes the edit and corrects a slow resume. The control omits the
steps. journal/clock-proofs.md has the histories with the same readings, in which the edits must move.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario
from support.clocks import HOUR_S, JOB_SCHEMA_SQL, MachineClocks


def step_after_sleep(fleet: Fleet, is_control: bool) -> None:
    clocks = MachineClocks(fleet)
    error_s = 0 if is_control else -2 * HOUR_S
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    fleet.add_devices("back", "forward", "other")
    clocks.advance_time(12 * HOUR_S)
    for site in "back", "forward":
        clocks.sleep_machine(site, 8 * HOUR_S)
    clocks.shift_clock_and_uptime("forward", error_s)
    clocks.execute_with_driver("other", "UPDATE job SET note = 'earlier'")
    clocks.advance_time(HOUR_S)
    clocks.set_clock_error("forward", 0)
    clocks.execute_with_driver("back", "UPDATE job SET note = 'later' WHERE id = 1")
    clocks.execute_with_driver("forward", "UPDATE job SET note = 'later' WHERE id = 2")
    clocks.advance_time(5 * HOUR_S)
    clocks.set_clock_error("back", error_s)
    fleet.get_status("back")
    clocks.advance_time(12 * HOUR_S)
    for site in "back", "forward":
        clocks.reboot_machine(site)
    fleet.sync_all()
    check_equal(fleet.query_rows("other", "SELECT note FROM job"), [("later",), ("later",)], "the notes")


run_scenario(step_after_sleep)
