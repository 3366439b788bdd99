#!/usr/bin/env python3
"""P2, P8: two depots that hold different entries at the end of one stream must converge or report it."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.row_history import wait_for_full_comparison, write_batches
from fleet import Fleet, check_true, run_scenario, wait_until
from support.clocks import stop_server
from support.depot_links import poll_until

SERVERS = ["hq", "south"]


def fork_stream(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE visit(id INTEGER PRIMARY KEY);")
    fleet.join_site("north", "depot")
    fleet.add_depot("south")
    for site in SERVERS:
        wait_for_full_comparison(fleet, site)
    for site in SERVERS:
        stop_server(fleet, site)
    for site, key in zip(SERVERS, (1, 1 if is_control else 2)):
        write_batches(fleet, "north", site, "log", key)
    for site in SERVERS:
        fleet.start_server(site)

    def list_visits() -> list[list[tuple[object, ...]]]:
        return [fleet.query_rows(site, "SELECT id FROM visit ORDER BY id") for site in SERVERS]

    def is_converged_or_reported() -> bool:
        first_rows, second_rows = list_visits()
        return first_rows == second_rows or any(
            status["warnings"] or status["sync_problem"] for status in map(fleet.get_status, SERVERS)
        )

    fleet.execute_sql("hq", "INSERT INTO visit VALUES (3)")
    wait_until(lambda: all((3,) in rows and len(rows) > 1 for rows in list_visits()), "the depots merge both streams")
    check_true(
        poll_until(is_converged_or_reported, timeout_s=15, interval_s=3),
        f"no status reports that the depots have visits={list_visits()}",
    )


run_scenario(fork_stream)
