#!/usr/bin/env python3
"""P5, B8: a fast tablet that a correct only depot refused gains nothing.

The depot has rebooted before the refusal, and both machines are switched off for the night before another device syncs.
In the control the depot is not rebooted a second time.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.clocks import HOUR_S, JOB_SCHEMA_SQL, NOTE_SQL, MachineClocks, run_sync, stop_server
from fleet import Fleet, check_equal, run_scenario


def reboot_after_refusal(fleet: Fleet, is_control: bool) -> None:
    clocks = MachineClocks(fleet)
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    fleet.add_devices("a", "b")
    fleet.sync_all()

    stop_server(fleet, "hq")
    clocks.advance_time(12 * HOUR_S)
    clocks.reboot_machine("hq")
    fleet.start_server("hq")
    clocks.reboot_machine("a", 2 * HOUR_S)
    clocks.execute_sql("a", "UPDATE job SET note = 'earlier, fast clock' WHERE id = 1")
    run_sync(fleet, "a", expected_code=3)
    clocks.advance_time(HOUR_S)
    clocks.execute_sql("b", "UPDATE job SET note = 'later' WHERE id = 1")
    stop_server(fleet, "hq")
    clocks.advance_time(12 * HOUR_S)
    clocks.reboot_machine("a")
    if not is_control:
        clocks.reboot_machine("hq")
    fleet.start_server("hq")
    fleet.sync_all()
    check_equal(
        fleet.query_rows("b", NOTE_SQL), [("later",)], f"note (restampings of a={fleet.get_status('a')['restampings']})"
    )


run_scenario(reboot_after_refusal)
