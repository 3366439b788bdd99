#!/usr/bin/env python3
"""B5, K11: two of four depots boot two hours fast; their edit does not beat one that is made ten minutes later."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.clocks import HOUR_S, JOB_SCHEMA_SQL, MINUTE_S, NOTE_SQL, MachineClocks, run_sync, stop_server
from fleet import Fleet, run_scenario, wait_until
from support.depot_links import wait_for_depot_links

FAST_DEPOTS = ["d2", "d3"]


def boot_fast_depots(fleet: Fleet, is_control: bool, correct_depots: tuple[str, ...] = ("d1",)) -> None:
    clocks = MachineClocks(fleet)
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    for depot in *correct_depots, *FAST_DEPOTS:
        fleet.add_depot(depot)
    fleet.add_devices("a")
    wait_for_depot_links(fleet)
    for depot in list(fleet.servers):
        stop_server(fleet, depot)
        clocks.reboot_machine(depot)
    for depot in FAST_DEPOTS[:1] if is_control else FAST_DEPOTS:  # The trigger: a second depot shares the error.
        clocks.set_clock_error(depot, 2 * HOUR_S)
    clocks.execute_sql("d2", "UPDATE job SET note = 'earlier, fast clock'")
    for depot in FAST_DEPOTS:
        fleet.start_server(depot)
    time.sleep(10)
    for depot in "hq", *correct_depots:
        fleet.start_server(depot)
    time.sleep(10)

    for depot in FAST_DEPOTS:
        clocks.set_clock_error(depot, 0)
    time.sleep(3)
    clocks.advance_time(10 * MINUTE_S)
    clocks.execute_sql("a", "UPDATE job SET note = 'later' WHERE id = 1")
    wait_until(
        lambda: fleet.query_rows("hq", "SELECT note FROM job WHERE id = 2") != [("new",)], "hq has the edit of d2"
    )
    wait_until(lambda: run_sync(fleet, "a", expected_code=None)["exit_code"] == 0, "a syncs")
    fleet.check_all_devices(NOTE_SQL, [("later",)])


if __name__ == "__main__":
    run_scenario(boot_fast_depots)
