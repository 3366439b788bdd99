#!/usr/bin/env python3
"""P5, K2: an edit keeps its time if a time service has confirmed the clock since the last boot or resume.

Trigger: the laptop later resumes with a fast clock, while no time service answers. The control omits that error.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, run_scenario
from support.clocks import HOUR_S, JOB_SCHEMA_SQL, MINUTE_S, MachineClocks, NOTE_SQL


def resume_with_fast_clock(fleet: Fleet, is_control: bool) -> None:
    clocks = MachineClocks(fleet)
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    fleet.add_devices("a", "b")
    clocks.advance_time(5 * HOUR_S)
    clocks.sleep_machine("a", 4 * HOUR_S)
    clocks.report_synchronized_time("a")
    clocks.execute_with_driver("b", "UPDATE job SET note = 'earlier' WHERE id = 1")
    clocks.advance_time(20 * MINUTE_S)
    clocks.execute_with_driver("a", "UPDATE job SET note = 'later' WHERE id = 1")
    clocks.advance_time(20 * MINUTE_S)
    clocks.execute_with_driver("a", "INSERT INTO job(note) VALUES ('confirmed')")
    clocks.advance_time(12 * HOUR_S)
    clocks.sleep_machine("a", 12 * HOUR_S)
    if not is_control:
        clocks.shift_clock_and_uptime("a", 2 * HOUR_S)
    # As on Linux, the kernel still reports the confirmation that preceded the sleep.
    clocks.execute_with_driver("a", "UPDATE job SET note = 'earlier, fast clock' WHERE id = 2")
    clocks.advance_time(5 * MINUTE_S)
    clocks.set_clock_error("a", 0)
    clocks.advance_time(20 * MINUTE_S)
    clocks.execute_with_driver("b", "UPDATE job SET note = 'later' WHERE id = 2")
    clocks.advance_time(3 * HOUR_S)
    fleet.sync_all()
    fleet.check_all_devices(NOTE_SQL, [("later",)])
    fleet.check_all_devices("SELECT note FROM job WHERE id = 2", [("later",)])


run_scenario(resume_with_fast_clock)
