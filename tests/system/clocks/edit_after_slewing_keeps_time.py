#!/usr/bin/env python3
"""P5: of a refused clock's edits, those before its slewing move back, and those after it keep their time.

The next sync is two days after the slewing. The control corrects the clock by a step.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.clocks import DAY_S, HOUR_S, create_stopped_fleet, run_sync
from fleet import Fleet, run_scenario


def sync_long_after_slewing(fleet: Fleet, is_control: bool) -> None:
    clocks = create_stopped_fleet(fleet)
    fleet.start_server("hq")
    clocks.set_clock_error("a", 2 * HOUR_S)
    run_sync(fleet, "a", expected_code=3)
    clocks.execute_with_driver("a", "UPDATE job SET note = 'earlier' WHERE id = 1")
    clocks.advance_time(HOUR_S)
    clocks.execute_sql("b", "UPDATE job SET note = 'later' WHERE id = 1")
    clocks.advance_time(DAY_S)
    if is_control:
        clocks.set_clock_error("a", 0)
    else:
        clocks.slew_clock("a", -2 * HOUR_S)  # The trigger.
    clocks.execute_sql("b", "UPDATE job SET note = 'earlier' WHERE id = 2")
    clocks.advance_time(HOUR_S)
    clocks.execute_with_driver("a", "UPDATE job SET note = 'later' WHERE id = 2")
    clocks.advance_time(2 * DAY_S)
    fleet.sync_all()
    fleet.check_all_devices("SELECT note FROM job", [("later",), ("later",)])


run_scenario(sync_long_after_slewing)
