#!/usr/bin/env python3
"""B9, P5: an edit gains nothing from a wrong forward step that a reboot ends.

Trigger: the step follows a sleep, so it reads like the correction of a slow resume. The control does not sleep.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, run_scenario
from support.clocks import HOUR_S, JOB_SCHEMA_SQL, MINUTE_S, MachineClocks, NOTE_SQL


def step_after_sleep(fleet: Fleet, is_control: bool) -> None:
    clocks = MachineClocks(fleet)
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    fleet.add_devices("a", "b")
    clocks.advance_time(12 * HOUR_S)
    if not is_control:
        clocks.sleep_machine("a", 12 * HOUR_S)
    clocks.execute_with_driver("a", "INSERT INTO job(note) VALUES ('before the step')")
    clocks.advance_time(5 * MINUTE_S)
    clocks.set_clock_error("a", 2 * HOUR_S)
    clocks.execute_with_driver("a", "UPDATE job SET note = 'earlier' WHERE id = 1")
    clocks.advance_time(HOUR_S)
    clocks.execute_with_driver("b", "UPDATE job SET note = 'later' WHERE id = 1")
    clocks.advance_time(12 * HOUR_S)
    clocks.reboot_machine("a")
    fleet.sync_all()
    fleet.check_all_devices(NOTE_SQL, [("later",)])


run_scenario(step_after_sleep)
