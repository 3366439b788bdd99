#!/usr/bin/env python3
"""P9: four depots are split two and two for two weeks; a write that loses to the other side is listed."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.clocks import (
    DAY_S,
    JOB_SCHEMA_SQL,
    LOST_VALUE_SQL,
    NOTE_SQL,
    MachineClocks,
    collect_row_clocks,
    run_sync,
    stop_server,
)
from fleet import Fleet, check_equal, run_scenario, wait_until
from support.depot_links import wait_for_depot_links

WEST_DEPOTS = ["hq", "d1"]
EAST_DEPOTS = ["d2", "d3"]


def partition_depots(fleet: Fleet, is_control: bool) -> None:
    def complete_round(site: str, depot: str) -> None:
        wait_until(
            lambda: run_sync(fleet, site, depot, expected_code=None)["exit_code"] == 0, f"{site} syncs with {depot}"
        )

    clocks = MachineClocks(fleet)
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    for depot in "d1", "d2", "d3":
        fleet.add_depot(depot)
    fleet.add_devices("west", "east")
    wait_for_depot_links(fleet)

    # The sides never run at the same time, which is equivalent to a partition.
    for depot in EAST_DEPOTS:
        stop_server(fleet, depot)
    clocks.execute_sql("west", "UPDATE job SET note = 'west' WHERE id = 1")
    for _ in range(4):
        complete_round("west", "hq")
        clocks.advance_time(DAY_S)
    for depot in WEST_DEPOTS:
        stop_server(fleet, depot)
    clocks.advance_time((3 if is_control else 10) * DAY_S)  # The trigger: 14 days instead of 7.
    for depot in EAST_DEPOTS:
        fleet.start_server(depot)
    complete_round("east", "d2")
    if not is_control:
        collect_row_clocks(clocks, "east", "d2")
    clocks.execute_sql("east", "UPDATE job SET note = 'east' WHERE id = 1 AND note = 'new'")
    complete_round("east", "d2")

    for depot in WEST_DEPOTS:
        fleet.start_server(depot)
    wait_until(lambda: fleet.query_rows("hq", NOTE_SQL) == [("east",)], "hq has the write of east")
    complete_round("west", "hq")
    check_equal(fleet.query_rows("west", NOTE_SQL), [("east",)], "note at west")
    check_equal(fleet.query_rows("west", LOST_VALUE_SQL), [("west",)], "conflicts of west")


run_scenario(partition_depots)
