#!/usr/bin/env python3
"""P5, CLOCK-2: an edit 30 minutes after a passed clock check cannot have an error of two hours, and keeps its time.

Trigger: the laptop made no edit between that check and the previous one, so it stores only the previous one.
In the control it made one. With --slow, the clock is two hours slow after the check, and the edit must move forward.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, run_scenario
from support.clocks import DAY_S, HOUR_S, JOB_SCHEMA_SQL, MINUTE_S, MachineClocks, check_later_edit_wins, run_sync


def repeat_clock_check(fleet: Fleet, is_control: bool) -> None:
    clocks = MachineClocks(fleet)
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    fleet.add_devices("a", "b")
    run_sync(fleet, "a")
    if is_control:
        clocks.execute_sql("a", "UPDATE job SET note = 'unrelated' WHERE id = 2")
    clocks.advance_time(DAY_S)
    run_sync(fleet, "a")

    clocks.advance_time(15 * MINUTE_S)
    clocks.execute_sql("b", "UPDATE job SET note = 'earlier' WHERE id = 1")
    clocks.advance_time(15 * MINUTE_S)
    error_s = -2 * HOUR_S if "--slow" in sys.argv else 2 * HOUR_S
    clocks.set_clock_error("a", min(0, error_s))
    clocks.execute_sql("a", "UPDATE job SET note = 'later' WHERE id = 1")
    clocks.set_clock_error("a", error_s)
    run_sync(fleet, "a", expected_code=3)
    clocks.set_clock_error("a", 0)
    check_later_edit_wins(fleet, "a")


run_scenario(repeat_clock_check)
