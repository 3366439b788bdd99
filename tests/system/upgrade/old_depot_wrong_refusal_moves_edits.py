#!/usr/bin/env python3
"""CLOCK-3: the wrong refusal of a 0.3.0 depot moves no edit of an upgraded laptop whose clock never changes.

The only depot boots two hours slow, refuses the laptop, and is then corrected and upgraded. The laptop syncs 20 hours
later. In the control it syncs 12 hours later.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.clocks import HOUR_S, JOB_SCHEMA_SQL, NOTE_SQL, MachineClocks, run_sync, stop_server
from fleet import LAUNCHER, Fleet, check_equal, get_previous_launcher, run_scenario


def sync_after_wrong_refusal(fleet: Fleet, is_control: bool) -> None:
    clocks = MachineClocks(fleet)
    fleet.launcher = get_previous_launcher("0.3.0")
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    fleet.add_devices("a", "b")
    fleet.sync_all()

    stop_server(fleet, "hq")
    clocks.advance_time(12 * HOUR_S)
    clocks.reboot_machine("a")
    clocks.reboot_machine("hq", -2 * HOUR_S)
    fleet.start_server("hq")
    fleet.launcher = LAUNCHER
    clocks.execute_sql("b", "UPDATE job SET note = 'earlier' WHERE id = 1")
    clocks.advance_time(HOUR_S)
    clocks.execute_sql("a", "UPDATE job SET note = 'later' WHERE id = 1")
    run_sync(fleet, "a", expected_code=3)
    stop_server(fleet, "hq")
    clocks.set_clock_error("hq", 0)
    fleet.start_server("hq")
    clocks.advance_time((12 if is_control else 20) * HOUR_S)
    fleet.sync_all()
    check_equal(
        fleet.query_rows("b", NOTE_SQL), [("later",)], f"note (restampings of a={fleet.get_status('a')['restampings']})"
    )


run_scenario(sync_after_wrong_refusal)
