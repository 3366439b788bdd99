#!/usr/bin/env python3
"""CLOCK-3: a refusal by a headquarters with a slow clock moves no edit of a laptop whose clock is always correct."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.clocks import HOUR_S, JOB_SCHEMA_SQL, MINUTE_S, NOTE_SQL, MachineClocks, run_sync, stop_server
from fleet import Fleet, check_equal, run_scenario


def refuse_correct_laptop(fleet: Fleet, is_control: bool) -> None:
    clocks = MachineClocks(fleet)
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    fleet.add_devices("a", "b")
    fleet.sync_all()

    stop_server(fleet, "hq")
    clocks.advance_time(12 * HOUR_S)
    clocks.reboot_machine("a")
    clocks.reboot_machine("hq", -2 * HOUR_S)
    fleet.start_server("hq")
    run_sync(fleet, "a", expected_code=3)
    clocks.set_clock_error("hq", 0)  # Every clock is correct from here on.

    clocks.advance_time(4 * HOUR_S)
    clocks.execute_sql("b", "UPDATE job SET note = 'earlier' WHERE id = 1")
    run_sync(fleet, "b")
    clocks.advance_time(90 * MINUTE_S)
    clocks.execute_sql("a", "UPDATE job SET note = 'later' WHERE id = 1")
    clocks.advance_time(12 * HOUR_S)
    if not is_control:
        clocks.reboot_machine("a")  # The trigger.
    fleet.sync_all()
    check_equal(
        fleet.query_rows("b", NOTE_SQL), [("later",)], f"note (restampings of a={fleet.get_status('a')['restampings']})"
    )


run_scenario(refuse_correct_laptop)
