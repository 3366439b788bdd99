#!/usr/bin/env python3
"""An edit that the driver made under a right clock, in a boot with a passed check, keeps its time (P5, K2).

Trigger: the tablet sleeps between its sync and its edit. Its next boot is two hours fast, and a step corrects that a
minute later. The laptop's edit is an hour earlier than the tablet's. In the control the tablet never sleeps.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario
from support.clocks import HOUR_S, JOB_SCHEMA_SQL, MINUTE_S, NOTE_SQL, MachineClocks


def boot_with_fast_clock(fleet: Fleet, is_control: bool) -> None:
    clocks = MachineClocks(fleet)
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    fleet.add_devices("tablet", "laptop")
    clocks.advance_time(12 * HOUR_S)
    if not is_control:
        clocks.sleep_machine("tablet", 8 * HOUR_S)
    clocks.execute_with_driver("laptop", "UPDATE job SET note = 'earlier' WHERE id = 1")
    clocks.advance_time(HOUR_S)
    clocks.execute_with_driver("tablet", "UPDATE job SET note = 'later' WHERE id = 1")
    clocks.advance_time(12 * HOUR_S)
    clocks.reboot_machine("tablet", 2 * HOUR_S)
    clocks.execute_with_driver("tablet", "UPDATE job SET note = 'fast clock' WHERE id = 2")
    clocks.advance_time(MINUTE_S)
    clocks.set_clock_error("tablet", 0)
    clocks.advance_time(3 * HOUR_S)
    for site in "tablet", "laptop":
        fleet.sync_device(site)
    restampings = fleet.get_status("tablet")["restampings"]
    check_equal(fleet.query_rows("laptop", NOTE_SQL), [("later",)], f"the note, with restampings={restampings}")


run_scenario(boot_with_fast_clock)
