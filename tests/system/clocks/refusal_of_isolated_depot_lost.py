#!/usr/bin/env python3
"""P5, B8: a fast tablet that a rebooted, isolated depot refused gains nothing if it next syncs with headquarters.

That depot is down by then. In the control it is connected again.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.clocks import HOUR_S, JOB_SCHEMA_SQL, NOTE_SQL, MachineClocks, run_sync, stop_server
from fleet import Fleet, check_equal, run_scenario, wait_until


def sync_while_refusing_depot_is_down(fleet: Fleet, is_control: bool) -> None:
    clocks = MachineClocks(fleet)
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    fleet.add_depot("depot")
    fleet.add_devices("a", "b")
    fleet.sync_all("depot")
    stop_server(fleet, "hq")
    stop_server(fleet, "depot")
    clocks.reboot_machine("depot")
    fleet.start_server("depot")
    clocks.reboot_machine("a", 2 * HOUR_S)
    clocks.execute_sql("a", "UPDATE job SET note = 'earlier, fast clock' WHERE id = 1")
    run_sync(fleet, "a", "depot", expected_code=3)
    clocks.advance_time(HOUR_S)
    clocks.execute_sql("b", "UPDATE job SET note = 'later' WHERE id = 1")
    stop_server(fleet, "depot")
    clocks.advance_time(12 * HOUR_S)
    clocks.reboot_machine("a")
    fleet.start_server("hq")
    if is_control:
        fleet.start_server("depot")
    time.sleep(5)
    for site in "a", "b", "a", "b":
        wait_until(lambda: run_sync(fleet, site, expected_code=None)["exit_code"] in (0, 5), f"{site} syncs")
    check_equal(
        fleet.query_rows("b", NOTE_SQL), [("later",)], f"note (restampings of a={fleet.get_status('a')['restampings']})"
    )


run_scenario(sync_while_refusing_depot_is_down)
