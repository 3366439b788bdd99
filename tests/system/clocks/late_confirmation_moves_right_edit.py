#!/usr/bin/env python3
"""P5, K2: edits under a clock that a time service has confirmed keep their times.

A laptop resumes two hours slow, is set to the right time, and reboots before its next sync.
Trigger: the time service confirms the clock only after the first save that follows the step. The contested edit follows
that confirmation. In the control the confirmation precedes both saves.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario
from support.clocks import HOUR_S, JOB_SCHEMA_SQL, MINUTE_S, NOTE_SQL, MachineClocks


def confirm_after_first_save(fleet: Fleet, is_control: bool) -> None:
    clocks = MachineClocks(fleet)
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    fleet.add_devices("laptop", "other")
    clocks.advance_time(12 * HOUR_S)
    clocks.sleep_machine("laptop", 8 * HOUR_S)
    clocks.shift_clock_and_uptime("laptop", -2 * HOUR_S)
    fleet.get_status("laptop")
    clocks.advance_time(MINUTE_S)
    clocks.set_clock_error("laptop", 0)
    if is_control:
        clocks.report_synchronized_time("laptop")
    clocks.execute_with_driver("laptop", "UPDATE job SET note = 'first' WHERE id = 2")
    clocks.advance_time(5 * MINUTE_S)
    clocks.report_synchronized_time("laptop")
    clocks.advance_time(3 * HOUR_S)
    clocks.execute_with_driver("other", "UPDATE job SET note = 'earlier' WHERE id = 1")
    clocks.advance_time(HOUR_S)
    clocks.execute_with_driver("laptop", "UPDATE job SET note = 'later' WHERE id = 1")
    clocks.advance_time(12 * HOUR_S)
    clocks.reboot_machine("laptop")
    fleet.sync_all()
    check_equal(fleet.query_rows("other", NOTE_SQL), [("later",)], "the note")


run_scenario(confirm_after_first_save)
