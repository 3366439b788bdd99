#!/usr/bin/env python3
"""P9: two concurrent moves that leave a row in two partitions are listed.

Trigger: a laptop has not synced since the upgrade from 0.4.0, so the feature level is 4. In the control it is 5.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import LAUNCHER, Fleet, SetupError, check_equal, get_previous_launcher, run_scenario, wait_until
from support.clocks import stop_server
from support.partitions import start_regional_fleet
from support.sync_processes import try_sync


def move_row_twice(fleet: Fleet, is_control: bool) -> None:
    fleet.launcher = get_previous_launcher("0.4.0")
    start_regional_fleet(fleet, absent="northland", van="northland southland")
    fleet.execute_sql("hq", "INSERT INTO job VALUES ('northland', 7, 'new')")
    for site in "absent", "van":
        fleet.run_command("join", site, "--credentials", fleet.root / f"{site}.credentials")
    stop_server(fleet, "hq")
    fleet.launcher = LAUNCHER
    fleet.start_server("hq")
    if is_control:
        fleet.sync_device("absent")
    level = 5 if is_control else 4
    wait_until(
        lambda: try_sync(fleet, "van")
        and fleet.query_rows("van", "SELECT 1 FROM job WHERE id = 7")
        and all(fleet.get_status(site)["feature_level"] == level for site in ("hq", "van")),
        f"van has job 7, and feature_level is {level}",
    )
    fleet.sync_device("van")
    fleet.execute_sql("van", "UPDATE job SET region = 'southland' WHERE id = 7")
    fleet.execute_sql("hq", "UPDATE job SET region = 'eastland' WHERE id = 7; INSERT INTO part VALUES (2, 'last')")
    wait_until(lambda: try_sync(fleet, "van") and fleet.query_rows("van", "SELECT 1 FROM part WHERE id = 2"), "part 2")
    wait_until(lambda: len(fleet.query_rows("hq", "SELECT 1 FROM job WHERE id = 7")) == 2, "hq has both moved rows")
    if fleet.get_status("hq")["feature_level"] != level:
        raise SetupError(f"feature_level is no longer {level}")
    kinds = fleet.query_rows("van", "SELECT kind FROM syncline_conflicts")
    check_equal(kinds, [("concurrent_move",)], "the conflicts of van")


run_scenario(move_row_twice)
