#!/usr/bin/env python3
"""P12, X4: a late edit in the snapshot that replaces headquarters' corrupt data.db is corrected.

Trigger: the laptop writes its snapshot before it has migrated. In the control the file is intact, and the laptop syncs.
"""

import contextlib
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import HEADQUARTERS, Fleet, SetupError, check_true, run_scenario, wait_until
from support.migrations import VERSION_QUERY
from support.sync_processes import JOB_SQL, corrupt_table, stop_server, try_sync

MIGRATION_SQL = "CREATE TABLE cost(job_id INTEGER PRIMARY KEY, amount); INSERT INTO cost SELECT id, price FROM job;"


def has_cost(fleet: Fleet, site: str) -> bool:
    return fleet.query_rows(site, VERSION_QUERY) == [(2,)] and (3, 30) in fleet.query_rows(site, "SELECT * FROM cost")


def recover_from_older_snapshot(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SQL)
    fleet.add_devices("ana")
    fleet.sync_device("ana")
    fleet.execute_sql("ana", "INSERT INTO job VALUES (3, 'late', 30)")
    fleet.publish_migration(MIGRATION_SQL)
    if not is_control:
        stop_server(fleet, HEADQUARTERS)
        corrupt_table(fleet, HEADQUARTERS, "job")
        fleet.run_command("snapshot", "ana", fleet.root / "ana.snapshot")
        fleet.run_command("recover", HEADQUARTERS, fleet.root / "ana.snapshot")
        fleet.start_server(HEADQUARTERS)
    with contextlib.suppress(SetupError):  # The checks below report a missing correction.
        wait_until(lambda: try_sync(fleet, "ana") and has_cost(fleet, "ana"), "ana has the correction")
    for site in HEADQUARTERS, "ana":
        check_true(has_cost(fleet, site), f"{site=} has no cost of the late job")


run_scenario(recover_from_older_snapshot)
