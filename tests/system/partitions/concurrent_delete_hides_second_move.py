#!/usr/bin/env python3
"""P9, R1: a DELETE stays listed as `concurrent_move` while a partition has the moved row.

The van deletes a job offline, and headquarters moves it to `southland`. Headquarters then moves it on to `eastland`.
Trigger: a clerk, who has not seen the second move, deletes the job in `southland`. In the control the clerk does not.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, SetupError, check_equal, run_scenario, wait_until
from support.partitions import start_regional_fleet
from support.sync_processes import try_sync

REGION_SQL = "SELECT region FROM job WHERE id = 2"
CONFLICT_SQL = "SELECT kind FROM syncline_conflicts"


def sync_until_region(fleet: Fleet, site: str, region: str) -> None:
    wait_until(
        lambda: try_sync(fleet, site) and fleet.query_rows(site, REGION_SQL) == [(region,)],
        f"site={site} has job 2 in region={region}",
    )


def delete_moved_row(fleet: Fleet, is_control: bool) -> None:
    start_regional_fleet(fleet, van="northland southland eastland", clerk="southland")
    fleet.execute_sql("hq", "INSERT INTO job VALUES ('northland', 2, 'new')")
    for site in "van", "clerk":
        fleet.run_command("join", site, "--credentials", fleet.root / f"{site}.credentials")
    sync_until_region(fleet, "van", "northland")
    fleet.execute_sql("van", "DELETE FROM job WHERE id = 2")
    fleet.execute_sql("hq", "UPDATE job SET region = 'southland' WHERE id = 2")
    for site in "van", "clerk":
        sync_until_region(fleet, site, "southland")
    if fleet.query_rows("van", CONFLICT_SQL) != [("concurrent_move",)]:
        raise SetupError("site=van lists no concurrent_move after the first move")
    fleet.execute_sql("hq", "UPDATE job SET region = 'eastland' WHERE id = 2")
    if not is_control:
        fleet.execute_sql("clerk", "DELETE FROM job WHERE id = 2")
    fleet.sync_device("clerk")
    sync_until_region(fleet, "van", "eastland")
    check_equal(fleet.query_rows("van", CONFLICT_SQL), [("concurrent_move",)], "the conflicts of van")


run_scenario(delete_moved_row)
