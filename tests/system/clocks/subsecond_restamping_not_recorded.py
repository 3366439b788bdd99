#!/usr/bin/env python3
"""CLOCK-4, CONFLICT-1: a restored backup's edit gets the time with which it was sent, so it causes no conflict.

Trigger: a slow clock is refused after the backup. The delay of that refusal moves the edit back by under a second,
which is not recorded as a restamping. The control has no clock error.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario
from support.clocks import HOUR_S, JOB_SCHEMA_SQL, LOST_VALUE_SQL, MINUTE_S, NOTE_SQL, MachineClocks, Proxy


def restore_after_slow_clock(fleet: Fleet, is_control: bool) -> None:
    clocks = MachineClocks(fleet)
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    fleet.add_devices("a", "b")
    clocks.advance_time(MINUTE_S)
    clocks.execute_sql("a", "UPDATE job SET note = 'earlier' WHERE id = 1")
    fleet.run_command("backup", "a", fleet.root / "a.backup")
    if not is_control:
        clocks.set_clock_error("a", -2 * HOUR_S)
        fleet.run_command("sync", "a", "--depot", Proxy(fleet.addresses["hq"], delay_s=0.1).address, expected_code=3)
        clocks.set_clock_error("a", 0)
    fleet.sync_all()
    fleet.check_all_devices(NOTE_SQL, [("earlier",)])
    clocks.advance_time(MINUTE_S)
    clocks.execute_sql("b", "UPDATE job SET note = 'later' WHERE id = 1")
    fleet.run_command("restore", "a", fleet.root / "a.backup")
    fleet.sync_all()
    check_equal(fleet.query_rows("a", LOST_VALUE_SQL), [], "conflicts for a knowingly replaced write")


run_scenario(restore_after_slow_clock)
