#!/usr/bin/env python3
"""Edits after a physical machine's forward step that a reboot corrects move back by it (B9, P5, K2).

Trigger: the tablet sleeps and then makes one right edit. Five running hours later its clock is set two hours
ahead, it edits, and a reboot corrects the clock. The laptop's edit is an hour later. In the control it never sleeps.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario
from support.clocks import HOUR_S, JOB_SCHEMA_SQL, NOTE_SQL, MachineClocks


def step_after_sleep(fleet: Fleet, is_control: bool) -> None:
    clocks = MachineClocks(fleet)
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    fleet.add_devices("tablet", "laptop")
    clocks.advance_time(12 * HOUR_S)
    if not is_control:
        clocks.sleep_machine("tablet", 8 * HOUR_S)
    clocks.execute_with_driver("tablet", "UPDATE job SET note = 'right clock' WHERE id = 2")
    clocks.advance_time(5 * HOUR_S)
    clocks.set_clock_error("tablet", 2 * HOUR_S)
    clocks.execute_with_driver("tablet", "UPDATE job SET note = 'earlier, fast clock' WHERE id = 1")
    clocks.advance_time(HOUR_S)
    clocks.execute_with_driver("laptop", "UPDATE job SET note = 'later' WHERE id = 1")
    clocks.advance_time(12 * HOUR_S)
    clocks.reboot_machine("tablet")
    for site in "tablet", "laptop":
        fleet.sync_device(site)
    restampings = fleet.get_status("tablet")["restampings"]
    check_equal(fleet.query_rows("laptop", NOTE_SQL), [("later",)], f"the note, with restampings={restampings}")


run_scenario(step_after_sleep)
