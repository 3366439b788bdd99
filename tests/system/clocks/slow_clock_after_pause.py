#!/usr/bin/env python3
"""CLOCK-2: a laptop and its only depot pause for two days; its edit under a measured slow clock then beats one of
day 1."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.clocks import DAY_S, JOB_SCHEMA_SQL, NOTE_SQL, MachineClocks, run_sync, stop_server
from fleet import Fleet, check_equal, run_scenario


def edit_under_slow_clock(fleet: Fleet, is_control: bool) -> None:
    clocks = MachineClocks(fleet)
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    fleet.add_devices("a", "b")
    fleet.sync_all()
    clocks.advance_time(DAY_S)
    clocks.execute_sql("b", "UPDATE job SET note = 'day 1' WHERE id = 1")
    run_sync(fleet, "b")
    clocks.advance_time(DAY_S)
    if not is_control:  # The trigger: both uptimes omit the two days, as in paused virtual machines.
        clocks.state[3 * clocks.get_machine_index("a") + 1] += 2 * DAY_S
        stop_server(fleet, "hq")
        clocks.state[3 * clocks.get_machine_index("hq") + 1] += 2 * DAY_S
        fleet.start_server("hq")
    clocks.set_clock_error("a", -12 * 365 * DAY_S)
    fleet.run_command("sql", "a", "UPDATE job SET note = 'day 2' WHERE id = 1")
    run_sync(fleet, "a", expected_code=3)
    clocks.set_clock_error("a", 0)
    run_sync(fleet, "a")
    check_equal(
        fleet.query_rows("a", NOTE_SQL), [("day 2",)], f"note (restampings={fleet.get_status('a')['restampings']})"
    )


run_scenario(edit_under_slow_clock)
