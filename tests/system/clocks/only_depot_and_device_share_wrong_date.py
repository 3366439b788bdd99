#!/usr/bin/env python3
"""COLLECT-3, CONFLICT-1: an only depot and one device that boot a year ahead do not delete today's conflicts.

In the control that device does not sync.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.clocks import DAY_S, JOB_SCHEMA_SQL, LOST_VALUE_SQL, MachineClocks, run_sync, stop_server
from fleet import Fleet, check_equal, run_scenario, wait_until


def boot_with_wrong_date(fleet: Fleet, is_control: bool) -> None:
    clocks = MachineClocks(fleet)
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    fleet.add_devices("a", "b")
    fleet.sync_all()

    clocks.execute_sql("hq", "UPDATE job SET note = 'hq' WHERE id = 1")
    clocks.execute_sql("a", "UPDATE job SET note = 'a' WHERE id = 1")
    run_sync(fleet, "a")
    wait_until(lambda: fleet.query_rows("hq", LOST_VALUE_SQL) == [("hq",)], "hq lists its conflict")
    stop_server(fleet, "hq")
    for site in "hq", "a":
        clocks.reboot_machine(site, 365 * DAY_S)
    fleet.start_server("hq")
    if not is_control:
        run_sync(fleet, "a", expected_code=None)
    run_sync(fleet, "b", expected_code=3)  # A device with a continuous uptime contradicts the date.
    time.sleep(70)  # Retention runs every 60 s.
    stop_server(fleet, "hq")
    for site in "hq", "a":
        clocks.reboot_machine(site)
    check_equal(fleet.query_rows("hq", LOST_VALUE_SQL), [("hq",)], "conflicts of hq")


run_scenario(boot_with_wrong_date)
