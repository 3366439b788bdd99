#!/usr/bin/env python3
"""P7, SEC-4, SYNC-2: a laptop whose own depot is pinned rebuilds from another depot after a revocation."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.sync_processes import JOB_SQL, stop_server, try_sync
from fleet import Fleet, check_equal, run_scenario, wait_until
from support.depot_links import wait_for_depot_links


def rebuild_at_pinned_depot(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SQL)
    for depot in "north", "south":
        fleet.add_depot(depot)
    credentials_file = fleet.root / "a.credentials"
    fleet.run_command(
        "enroll",
        "hq",
        "--name",
        "a",
        "--role",
        "device",
        "--depot",
        fleet.addresses["south"],
        "--output",
        credentials_file,
    )
    fleet.run_command("join", "a", "--credentials", credentials_file)
    if not is_control:
        fleet.run_command("pin", "south", 1)  # The trigger.
    fleet.publish_migration("ALTER TABLE job ADD note TEXT;")
    for depot in "north", "south":
        wait_until(lambda: fleet.get_status(depot)["latest_schema_version"] == 2, f"{depot=} receives the migration")
    wait_for_depot_links(fleet)
    for depot in "hq", "south":
        stop_server(fleet, depot)
    fleet.execute_sql("north", "INSERT INTO job(id, state) VALUES (3, 'only north')")
    try_sync(fleet, "a", "north")
    fleet.kill_server("north")
    for depot in "hq", "south":
        fleet.start_server(depot)
    fleet.run_command("revoke", "hq", "north")
    time.sleep(8)
    results = [fleet.run_command("sync", "a", expected_code=None) for _ in range(4)]
    check_equal(
        fleet.query_rows("a", "SELECT state FROM job WHERE id = 3"),
        [],
        f"the revoked depot's job after exit codes {[result.returncode for result in results]} ({results[-1].stderr})",
    )


run_scenario(rebuild_at_pinned_depot)
