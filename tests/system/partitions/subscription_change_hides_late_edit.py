#!/usr/bin/env python3
"""B4, P4: a laptop keeps showing its own write while that write awaits its correction.

The laptop has edited a state offline. One corrected migration writes another column, and a second one moves the states to
another table. Trigger: the laptop also leaves a partition. Headquarters is stopped so that no correction races the sync.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario, wait_until
from support.migrations import VERSION_QUERY
from support.partitions import start_regional_fleet
from support.sync_processes import stop_server, try_sync

TOKEN_SQL = "ALTER TABLE job ADD token TEXT; UPDATE job SET token = hex(randomblob(4));"
MOVE_SQL = """
CREATE TABLE job_state(region TEXT NOT NULL, job_id INTEGER NOT NULL, state TEXT, PRIMARY KEY(region, job_id));
INSERT INTO job_state SELECT region, id, state FROM job;
ALTER TABLE job DROP state;
"""


def leave_partition_across_migrations(fleet: Fleet, is_control: bool) -> None:
    start_regional_fleet(fleet, laptop="northland southland")
    fleet.add_depot("north")
    fleet.run_command("join", "laptop", "--credentials", fleet.root / "laptop.credentials")
    fleet.sync_device("laptop", "north")
    fleet.execute_sql("laptop", "UPDATE job SET state = 'done' WHERE region = 'northland'")
    fleet.publish_migration(TOKEN_SQL)
    fleet.publish_migration(MOVE_SQL)
    if not is_control:
        fleet.run_command("subscribe", "hq", "laptop", "northland")
    wait_until(lambda: fleet.query_rows("north", VERSION_QUERY) == [(3,)], "north migrates")
    stop_server(fleet, "hq")

    try_sync(fleet, "laptop", "north")
    table_name = "job_state" if fleet.query_rows("laptop", VERSION_QUERY) == [(3,)] else "job"
    rows = fleet.query_rows("laptop", f"SELECT state FROM {table_name} WHERE region = 'northland'")
    check_equal(rows, [("done",)], "the laptop's own write after its sync")


run_scenario(leave_partition_across_migrations)
