#!/usr/bin/env python3
"""OPS-15, P7: two connected depots of three keep accepting edits while headquarters is down.

Both depots and both laptops reboot, and every clock is correct. In the control one depot only restarts its process.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.clocks import DAY_S, JOB_SCHEMA_SQL, MINUTE_S, MachineClocks, run_sync, stop_server
from fleet import Fleet, check_equal, run_scenario
from support.depot_links import wait_for_depot_links


def reboot_without_headquarters(fleet: Fleet, is_control: bool) -> None:
    clocks = MachineClocks(fleet)
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    fleet.add_depot("d1")
    fleet.add_depot("d2")
    fleet.add_devices("a", "b")
    wait_for_depot_links(fleet)
    fleet.sync_all("d1")
    for depot in list(fleet.servers):
        stop_server(fleet, depot)
    clocks.advance_time(10 * MINUTE_S)
    for site in ["a", "b", "d1"] + ([] if is_control else ["d2"]):
        clocks.reboot_machine(site)
    fleet.start_server("d1")
    fleet.start_server("d2")
    clocks.execute_sql("a", "UPDATE job SET note = 'from a' WHERE id = 1")
    clocks.execute_sql("d1", "UPDATE job SET note = 'from d1' WHERE id = 2")
    for _ in range(4):
        time.sleep(3)
        result = run_sync(fleet, "a", "d1", expected_code=None)
        run_sync(fleet, "b", "d2", expected_code=None)
        clocks.advance_time(DAY_S)
    check_equal(
        fleet.query_rows("b", "SELECT note FROM job"),
        [("from a",), ("from d1",)],
        f"notes of b after three days (exit_code={result['exit_code']}, stderr={result['stderr']})",
    )


run_scenario(reboot_without_headquarters)
