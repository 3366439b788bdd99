#!/usr/bin/env python3
"""B8, P5: edits of a refused clock gain nothing from the observed error.

Trigger: the tablet stays two hours fast for a day after its refusal, edits, and is then slewed. The control steps it.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.clocks import DAY_S, HOUR_S, JOB_SCHEMA_SQL, NOTE_SQL, MachineClocks, run_sync
from fleet import Fleet, run_scenario


def slew_after_delay(fleet: Fleet, is_control: bool) -> None:
    clocks = MachineClocks(fleet)
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    fleet.add_devices("a", "b")
    fleet.sync_all()
    clocks.set_clock_error("a", 2 * HOUR_S)
    run_sync(fleet, "a", expected_code=3)
    clocks.advance_time(DAY_S)
    clocks.execute_sql("a", "UPDATE job SET note = 'earlier' WHERE id = 1")
    clocks.advance_time(HOUR_S)
    clocks.execute_sql("b", "UPDATE job SET note = 'later' WHERE id = 1")
    clocks.advance_time(DAY_S)
    if is_control:
        clocks.set_clock_error("a", 0)
    else:
        clocks.slew_clock("a", -2 * HOUR_S)
    fleet.sync_all()
    fleet.check_all_devices(NOTE_SQL, [("later",)])


run_scenario(slew_after_delay)
