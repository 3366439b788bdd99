#!/usr/bin/env python3
"""P1, D7: the snapshot for a new subscription does not destroy the last intact copy of a value that no log has.

Headquarters' value has a flipped bit. Trigger: the laptop gains a partition, so the snapshot replaces its rows.
In the control it only compares.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import HEADQUARTERS, Fleet, check_equal, check_true, run_scenario, wait_until
from support.partitions import get_jobs, start_regional_fleet
from support.row_history import execute_without_triggers
from support.sync_processes import stop_server, try_sync


def add_partition_after_damage(fleet: Fleet, is_control: bool) -> None:
    start_regional_fleet(fleet, van="northland")
    fleet.run_command("join", "van", "--credentials", fleet.root / "van.credentials")
    stop_server(fleet, HEADQUARTERS)
    execute_without_triggers(fleet, HEADQUARTERS, "UPDATE job SET state = 'oew' WHERE region = 'northland'")
    if not is_control:
        fleet.run_command("subscribe", HEADQUARTERS, "van", "northland", "southland")
    fleet.start_server(HEADQUARTERS)
    try_sync(fleet, "van")
    if not is_control:
        wait_until(lambda: try_sync(fleet, "van") and "southland" in get_jobs(fleet, "van"), "van holds southland")
    values = [
        get_jobs(fleet, "van")["northland"],
        *fleet.query_rows("van", "SELECT site_row FROM syncline_differences"),
    ]
    check_true("new" in str(values), f"site=van neither shows nor holds the intact value: {values=}")

    def has_sent_value() -> bool:
        fleet.run_command("compare", "van", "--keep", "site", expected_code=None)
        try_sync(fleet, "van")
        return get_jobs(fleet, HEADQUARTERS)["northland"] == "new"

    wait_until(has_sent_value, "headquarters has the intact value")
    check_equal(get_jobs(fleet, "van")["northland"], "new", "the state at site=van")


run_scenario(add_partition_after_damage)
