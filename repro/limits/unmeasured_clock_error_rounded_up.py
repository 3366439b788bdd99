#!/usr/bin/env python3
"""P5: an edit under an unmeasured clock error of 40 minutes must move back no further than that error."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario
from history.support import DAY_S, HOUR_S, JOB_SCHEMA_SQL, MINUTE_S, NOTE_SQL, MachineClocks


def edit_under_unmeasured_error(fleet: Fleet, is_control: bool) -> None:
    clocks = MachineClocks(fleet)
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    fleet.add_devices("a", "b")
    clocks.advance_time(DAY_S)
    clocks.execute_sql("b", "UPDATE job SET note = 'earlier' WHERE id = 1")
    clocks.advance_time(10 * MINUTE_S)
    clocks.reboot_machine("a", error_s=HOUR_S if is_control else 40 * MINUTE_S)
    clocks.execute_sql("a", "UPDATE job SET note = 'later' WHERE id = 1")
    clocks.reboot_machine("a")
    clocks.execute_sql("a", "UPDATE job SET note = 'after the correction' WHERE id = 2")
    fleet.sync_all()
    check_equal(
        fleet.query_rows("a", NOTE_SQL), [("later",)], f"note (restampings={fleet.get_status('a')['restampings']})"
    )


run_scenario(edit_under_unmeasured_error)
