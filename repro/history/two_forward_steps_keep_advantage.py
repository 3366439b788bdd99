#!/usr/bin/env python3
"""P5, B8: an edit between two unobserved forward steps of one hour gains nothing after the refusal.

In the control the clock makes one step of two hours before the edit.
"""

from support import HOUR_S, JOB_SCHEMA_SQL, MINUTE_S, NOTE_SQL, MachineClocks, run_sync
from fleet import Fleet, check_equal, run_scenario


def step_clock_twice(fleet: Fleet, is_control: bool) -> None:
    clocks = MachineClocks(fleet)
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    fleet.add_devices("a", "b")
    fleet.sync_all()

    clocks.set_clock_error("a", (2 if is_control else 1) * HOUR_S)
    clocks.execute_sql("a", "UPDATE job SET note = 'earlier, fast clock' WHERE id = 1")
    clocks.advance_time(30 * MINUTE_S)
    clocks.execute_sql("b", "UPDATE job SET note = 'later' WHERE id = 1")
    clocks.advance_time(4 * HOUR_S)
    clocks.set_clock_error("a", 2 * HOUR_S)
    run_sync(fleet, "a", expected_code=3)
    clocks.set_clock_error("a", 0)
    fleet.sync_all()
    check_equal(
        fleet.query_rows("b", NOTE_SQL), [("later",)], f"note (restampings of a={fleet.get_status('a')['restampings']})"
    )


run_scenario(step_clock_twice)
