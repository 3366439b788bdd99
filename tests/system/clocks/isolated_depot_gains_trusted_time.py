#!/usr/bin/env python3
"""P5, P7: a rebooted, isolated depot says why it takes no pushes, and each documented source of time ends that.

In the control the depot only restarts its process, and never refuses a push.
"""

import sys
from datetime import datetime, timedelta, timezone
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.clocks import JOB_SCHEMA_SQL, NOTE_SQL, MachineClocks, run_sync, stop_server
from fleet import Fleet, check_equal, check_true, run_scenario, wait_until

ISOLATED_EXIT_CODE = 5


def confirm_by_command(clocks: MachineClocks) -> None:
    now = datetime.now(timezone(timedelta(hours=1)))
    result = clocks.fleet.run_command("confirm-clock", "north", (now + timedelta(hours=2)).isoformat(), expected_code=1)
    check_true("by over 5 minutes" in result.stderr, f"error for a wrong TIME: {result.stderr}")
    clocks.fleet.run_command("confirm-clock", "north", "yesterday", expected_code=2)
    clocks.fleet.run_command("confirm-clock", "a", now.isoformat(), expected_code=1)
    clocks.fleet.run_command("confirm-clock", "north", now.isoformat(timespec="minutes"))


def carry_time_on_device(clocks: MachineClocks) -> None:
    run_sync(clocks.fleet, "steady", "north", expected_code=ISOLATED_EXIT_CODE)


def synchronize_with_time_server(clocks: MachineClocks) -> None:
    clocks.report_synchronized_time("north")


def reboot_isolated_depot(fleet: Fleet, is_control: bool) -> None:
    clocks = MachineClocks(fleet)
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    fleet.add_depot("north")
    fleet.add_devices("a", "b", "c", "steady")
    fleet.sync_all("north")
    stop_server(fleet, "hq")
    for provide_time in confirm_by_command, carry_time_on_device, synchronize_with_time_server:
        stop_server(fleet, "north")
        for site in ["a", "b", "c"] + ([] if is_control else ["north"]):
            clocks.reboot_machine(site)
        fleet.start_server("north")
        clocks.execute_sql("a", f"UPDATE job SET note = '{provide_time.__name__}' WHERE id = 1")
        for site in "b", "c", "a":
            stderr = run_sync(fleet, site, "north", expected_code=None)["stderr"]
        check_equal("confirm-clock" in stderr, not is_control, f"whether sync names the remedy ({stderr})")
        provide_time(clocks)
        wait_until(
            lambda: run_sync(fleet, "a", "north", expected_code=None)["exit_code"] == ISOLATED_EXIT_CODE,
            f"north accepts pushes after {provide_time.__name__}",
        )
        stop_server(fleet, "north")
        fleet.start_server("north")
        run_sync(fleet, "b", "north", expected_code=ISOLATED_EXIT_CODE)
        check_equal(fleet.query_rows("b", NOTE_SQL), [(provide_time.__name__,)], "note of b")


run_scenario(reboot_isolated_depot)
