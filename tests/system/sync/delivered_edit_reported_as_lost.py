#!/usr/bin/env python3
"""P7, STATUS-1: a laptop without log.db syncs after a depot's destruction, if every edit has reached the fleet."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.sync_processes import JOB_SQL, stop_server, try_sync
from fleet import Fleet, check_true, run_scenario, wait_until
from support.depot_links import wait_for_depot_links


def sync_after_depot_loss(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SQL)
    other_depots = ["south", "east", "west"]
    for depot in "north", *other_depots:
        fleet.add_depot(depot)
    fleet.add_devices("author")
    wait_for_depot_links(fleet)
    for depot in "hq", *other_depots:
        stop_server(fleet, depot)
    fleet.execute_sql("author", "INSERT INTO job VALUES (3, 'new', 30)")
    try_sync(fleet, "author", "north")
    try_sync(fleet, "author", "north")
    fleet.kill_server("north")
    if not is_control:  # The trigger.
        for log_file in (fleet.root / "author").glob("log.db*"):
            log_file.unlink()
    for depot in "hq", *other_depots:
        fleet.start_server(depot)
    fleet.run_command("revoke", "hq", "north", "--key-destroyed")
    time.sleep(8)
    try_sync(fleet, "author")  # It pushes its sealed batch again, into another stream.
    wait_until(lambda: fleet.query_rows("hq", "SELECT count(*) FROM job") == [(3,)], "hq has job 3")
    exit_codes = [try_sync(fleet, "author").returncode for _ in range(3)]
    check_true(exit_codes[-1] == 0, f"hq has every edit, but {exit_codes=}")


run_scenario(sync_after_depot_loss)
