#!/usr/bin/env python3
"""P7, CLOCK-6: one depot of three that boots with a slow clock does not stop the sync of the other two.

Every machine has been off for a night. In the control that depot boots ten minutes fast instead of slow.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.clocks import HOUR_S, JOB_SCHEMA_SQL, MINUTE_S, NOTE_SQL, MachineClocks, run_sync, stop_server
from fleet import Fleet, check_equal, run_scenario
from support.depot_links import wait_for_depot_links


def boot_slow_depot(fleet: Fleet, is_control: bool) -> None:
    clocks = MachineClocks(fleet)
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    fleet.add_depot("d1")
    fleet.add_depot("d2")
    fleet.add_devices("a")
    wait_for_depot_links(fleet)
    for depot in list(fleet.servers):
        stop_server(fleet, depot)
    clocks.advance_time(12 * HOUR_S)
    for site in "hq", "d1", "a":
        clocks.reboot_machine(site)
    clocks.reboot_machine("d2", (10 if is_control else -10) * MINUTE_S)
    for depot in "hq", "d1", "d2":
        fleet.start_server(depot)
    clocks.execute_sql("a", "UPDATE job SET note = 'from a' WHERE id = 1")
    for _ in range(5):
        result = run_sync(fleet, "a", expected_code=None)
        time.sleep(4)
    check_equal(
        fleet.query_rows("hq", NOTE_SQL),
        [("from a",)],
        f"note of hq (exit_code={result['exit_code']}, stderr={result['stderr']})",
    )


run_scenario(boot_slow_depot)
