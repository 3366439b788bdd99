#!/usr/bin/env python3
"""P9, R1: a laptop lists its write that lost to one whose author had not seen it.

Trigger: the laptop leaves the row's partition before the winner reaches a depot.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario, wait_until
from support.partitions import start_regional_fleet
from support.sync_processes import try_sync

STATE_SQL = "SELECT state FROM job WHERE id = 7"


def lose_write_after_leaving(fleet: Fleet, is_control: bool) -> None:
    start_regional_fleet(fleet, a="northland", b="northland")
    fleet.execute_sql("hq", "INSERT INTO job VALUES ('northland', 7, 'new')")
    for site in "a", "b":
        fleet.run_command("join", site, "--credentials", fleet.root / f"{site}.credentials")
        wait_until(lambda: try_sync(fleet, site) and fleet.query_rows(site, STATE_SQL), f"{site} has job 7")
    for site in "a", "b":
        fleet.execute_sql(site, f"UPDATE job SET state = '{site}' WHERE id = 7")
    fleet.sync_device("a")
    if not is_control:
        fleet.run_command("subscribe", "hq", "a", "southland")
        wait_until(lambda: try_sync(fleet, "a") and not fleet.query_rows("a", STATE_SQL), "a has left northland")
    fleet.sync_device("b")
    wait_until(lambda: fleet.query_rows("hq", STATE_SQL) == [("b",)], "hq has the winner")
    fleet.sync_device("a")
    check_equal(fleet.query_rows("a", "SELECT lost_value FROM syncline_conflicts"), [("a",)], "lost values of a")


run_scenario(lose_write_after_leaving)
