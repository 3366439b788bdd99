#!/usr/bin/env python3
"""CLOCK-3: the refusal of a cut-off depot whose VM was paused moves no edit of a correct laptop."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.clocks import HOUR_S, JOB_SCHEMA_SQL, MINUTE_S, NOTE_SQL, MachineClocks, run_sync, stop_server
from fleet import Fleet, check_equal, run_scenario, wait_until


def refuse_correct_laptop(fleet: Fleet, is_control: bool) -> None:
    clocks = MachineClocks(fleet)
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    fleet.add_depot("depot")
    fleet.add_devices("a", "b")
    fleet.sync_all("depot")

    stop_server(fleet, "hq")
    stop_server(fleet, "depot")
    clocks.advance_time(12 * HOUR_S)
    clocks.shift_clock_and_uptime("depot", -2 * HOUR_S)  # A pause.
    fleet.start_server("depot")
    if not is_control:
        run_sync(fleet, "a", "depot", expected_code=3)
    clocks.set_clock_error("depot", 0)  # Every clock is correct from here on.
    fleet.start_server("hq")

    clocks.advance_time(4 * HOUR_S)
    clocks.execute_sql("b", "UPDATE job SET note = 'earlier' WHERE id = 1")
    # Setup: headquarters refuses with exit code 5 until it has reconnected to the depot.
    wait_until(lambda: run_sync(fleet, "b", expected_code=None)["exit_code"] == 0, "b syncs with headquarters")
    clocks.advance_time(90 * MINUTE_S)
    clocks.execute_sql("a", "UPDATE job SET note = 'later' WHERE id = 1")
    clocks.advance_time(12 * HOUR_S)
    clocks.reboot_machine("a")
    wait_until(lambda: run_sync(fleet, "a", "depot", expected_code=None)["exit_code"] == 0, "a syncs with the depot")
    fleet.sync_all()
    check_equal(
        fleet.query_rows("b", NOTE_SQL), [("later",)], f"note (restampings of a={fleet.get_status('a')['restampings']})"
    )


run_scenario(refuse_correct_laptop)
