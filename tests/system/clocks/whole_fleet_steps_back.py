#!/usr/bin/env python3
"""P5: a device's unsent edit stays later than an edit that was sent before it, when every clock steps back.

In the control no clock steps.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.clocks import HOUR_S, JOB_SCHEMA_SQL, MachineClocks, check_later_edit_wins, run_sync, stop_server
from fleet import Fleet, check_equal, run_scenario, wait_until


def step_all_clocks_back(fleet: Fleet, is_control: bool) -> None:
    clocks = MachineClocks(fleet)
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    fleet.add_depot("north")
    fleet.add_devices("a", "b")
    fleet.sync_all()
    clocks.advance_time(12 * HOUR_S)
    clocks.execute_sql("b", "UPDATE job SET note = 'earlier' WHERE id = 1")
    wait_until(lambda: run_sync(fleet, "b", expected_code=None)["exit_code"] == 0, "b sends its edit")
    for depot in "hq", "north":
        stop_server(fleet, depot)
    clocks.advance_time(HOUR_S)
    clocks.execute_sql("a", "UPDATE job SET note = 'later' WHERE id = 1")
    clocks.advance_time(3 * HOUR_S)
    for site in () if is_control else ("hq", "north", "a", "b"):
        clocks.set_clock_error(site, -2 * HOUR_S)  # The trigger.
    for depot in "hq", "north":
        fleet.start_server(depot)
    wait_until(lambda: run_sync(fleet, "a", expected_code=None)["exit_code"] == 0, "a syncs")
    check_later_edit_wins(fleet, "a")
    check_equal(fleet.get_status("a")["restampings"], [], "restampings of a")


run_scenario(step_all_clocks_back)
