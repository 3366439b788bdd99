#!/usr/bin/env python3
"""P7, D3: a laptop that needs a snapshot receives other laptops' edits while headquarters is down.

The depot's log does not reach back to the laptop's position. Trigger: the laptop has a late edit of a table that a
corrected file uses. In the control its edit is of another table.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import ISOLATED_EXIT_CODE, Fleet, check_equal, run_scenario, wait_until
from support.migrations import VERSION_QUERY
from support.sync_processes import stop_server, try_sync

SCHEMA_SQL = """
CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT);
CREATE TABLE part(id INTEGER PRIMARY KEY, name TEXT);
INSERT INTO job VALUES (1, 'new');
"""
MIGRATION_SQL = """
CREATE TABLE state(code TEXT PRIMARY KEY);
INSERT INTO state SELECT DISTINCT state FROM job;
"""
PART_QUERY = "SELECT name FROM part WHERE id = 1"


def sync_without_headquarters(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_depot("north")
    fleet.add_devices("laptop", "other")
    fleet.execute_sql("other", "INSERT INTO part VALUES (1, 'valve')")
    fleet.sync_device("other", "north")
    fleet.publish_migration(MIGRATION_SQL)
    wait_until(lambda: fleet.query_rows("north", VERSION_QUERY) == [(2,)], "north migrates")
    wait_until(lambda: fleet.query_rows("north", PART_QUERY) == [("valve",)], "north merges")
    for depot in "hq", "north":
        stop_server(fleet, depot)
    for depot in "hq", "north":
        for path in (fleet.root / depot).glob("log.db*"):
            path.unlink()
        fleet.start_server(depot)
    fleet.sync_device("other", "north")
    stop_server(fleet, "hq")
    fleet.execute_sql("laptop", f"INSERT INTO {'part' if is_control else 'job'} VALUES (2, 'late')")
    outcome = try_sync(fleet, "laptop", "north").returncode, fleet.query_rows("laptop", PART_QUERY)
    check_equal(outcome, (ISOLATED_EXIT_CODE, [("valve",)]), "exit code of sync and another laptop's row")


run_scenario(sync_without_headquarters)
