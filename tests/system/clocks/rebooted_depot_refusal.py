#!/usr/bin/env python3
"""P5, B8: a refusal by a depot that rebooted while cut off counts once its unchanged clock is confirmed."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.clocks import HOUR_S, JOB_SCHEMA_SQL, MachineClocks, run_sync, stop_server
from fleet import Fleet, check_equal, run_scenario, wait_until


def refuse_after_reboot(fleet: Fleet, is_control: bool) -> None:
    clocks = MachineClocks(fleet)
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    fleet.add_depot("depot")
    fleet.add_devices("tablet")
    fleet.sync_all("depot")
    if not is_control:
        stop_server(fleet, "hq")
        stop_server(fleet, "depot")
        clocks.reboot_machine("depot")
        fleet.start_server("depot")
    clocks.reboot_machine("tablet", 2 * HOUR_S)
    clocks.execute_sql("tablet", "UPDATE job SET note = 'fast clock' WHERE id = 1")
    run_sync(fleet, "tablet", "depot", expected_code=3)
    clocks.advance_time(12 * HOUR_S)
    clocks.reboot_machine("tablet", 0)
    if not is_control:
        fleet.start_server("hq")
    wait_until(lambda: run_sync(fleet, "tablet", "depot", expected_code=None)["exit_code"] == 0, "the tablet syncs")
    errors = [round(entry["clock_error_millis"] / 1000 / HOUR_S) for entry in fleet.get_status("tablet")["restampings"]]
    check_equal(errors, [2], "restamped errors in hours")


run_scenario(refuse_after_reboot)
