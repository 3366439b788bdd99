#!/usr/bin/env python3
"""P5, MERGE-1: an edit that is made after slewing has corrected a refused clock keeps its time.

The control corrects the clock by a step.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.clocks import DAY_S, HOUR_S, JOB_SCHEMA_SQL, NOTE_SQL, MachineClocks, run_sync
from fleet import Fleet, check_equal, run_scenario


def edit_after_slewing(fleet: Fleet, is_control: bool) -> None:
    clocks = MachineClocks(fleet)
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    fleet.add_devices("a", "b")
    fleet.sync_all()

    clocks.set_clock_error("a", 2 * HOUR_S)
    run_sync(fleet, "a", expected_code=3)
    clocks.advance_time(DAY_S)
    if is_control:
        clocks.set_clock_error("a", 0)
    else:
        clocks.slew_clock("a", -2 * HOUR_S)
    fleet.run_command("sql", "a", "UPDATE job SET note = 'unrelated' WHERE id = 2")
    clocks.advance_time(3 * DAY_S)
    clocks.execute_sql("b", "UPDATE job SET note = 'earlier' WHERE id = 1")
    clocks.advance_time(HOUR_S)
    fleet.run_command("sql", "a", "UPDATE job SET note = 'later' WHERE id = 1")
    clocks.advance_time(3 * HOUR_S)
    fleet.sync_all()
    check_equal(
        fleet.query_rows("b", NOTE_SQL), [("later",)], f"note (restampings of a={fleet.get_status('a')['restampings']})"
    )


run_scenario(edit_after_slewing)
