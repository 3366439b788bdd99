#!/usr/bin/env python3
"""B9, P5: an edit under a fast clock gains nothing, also if the laptop runs a time service that has reached no server.

The laptop boots two hours fast, edits, sleeps, and is corrected. Trigger: ntpd has started at that boot without a
network. It then sets maxerror to 16 microseconds, with STA_UNSYNC. In the control no time service runs.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, run_scenario
from support.clocks import HOUR_S, JOB_SCHEMA_SQL, MINUTE_S, MachineClocks, NOTE_SQL


def boot_with_fast_clock(fleet: Fleet, is_control: bool) -> None:
    clocks = MachineClocks(fleet)
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    fleet.add_devices("a", "b")
    clocks.advance_time(5 * HOUR_S)
    clocks.reboot_machine("a", 2 * HOUR_S)
    clocks.report_offline_ntpd("a", not is_control)
    clocks.advance_time(10 * MINUTE_S)
    clocks.execute_with_driver("a", "UPDATE job SET note = 'earlier, fast clock' WHERE id = 1")
    clocks.advance_time(20 * MINUTE_S)
    clocks.execute_with_driver("b", "UPDATE job SET note = 'later' WHERE id = 1")
    clocks.advance_time(12 * HOUR_S)
    clocks.sleep_machine("a", 12 * HOUR_S)
    clocks.execute_with_driver("a", "INSERT INTO job(note) VALUES ('after the sleep')")
    clocks.advance_time(5 * MINUTE_S)
    clocks.set_clock_error("a", 0)
    clocks.report_offline_ntpd("a", False)
    clocks.advance_time(3 * HOUR_S)
    fleet.sync_all()
    fleet.check_all_devices(NOTE_SQL, [("later",)])


run_scenario(boot_with_fast_clock)
