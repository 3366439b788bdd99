#!/usr/bin/env python3
"""P5: an edit made after the correction of a refused clock keeps its time.

Trigger: the clock is corrected during a pause that exceeds its error, so no reading is lower than the previous one.
The control has the same wall clock and uptime at every sync, and the same edit timestamps. But its laptop edits two
hours earlier, with the fast clock, and must lose.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, run_scenario
from history.support import DAY_S, HOUR_S, JOB_SCHEMA_SQL, NOTE_SQL, MachineClocks, run_sync


def correct_clock_during_pause(fleet: Fleet, is_control: bool) -> None:
    clocks = MachineClocks(fleet)
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    fleet.add_devices("a", "b")
    fleet.sync_all()
    clocks.set_clock_error("a", 2 * HOUR_S)
    run_sync(fleet, "a", expected_code=3)
    clocks.advance_time(3 * DAY_S)
    if not is_control:
        clocks.set_clock_error("a", 0)
    authors_by_hour = ["a", "b", None] if is_control else [None, "b", "a"]
    for author in authors_by_hour:
        if author:
            clocks.execute_sql(author, f"UPDATE job SET note = '{author}' WHERE id = 1")
        clocks.advance_time(HOUR_S)
    clocks.set_clock_error("a", 0)
    fleet.sync_all()
    fleet.check_all_devices(NOTE_SQL, [("b" if is_control else "a",)])


run_scenario(correct_clock_during_pause)
