#!/usr/bin/env python3
"""B1, P9, P11, P12: a late edit is corrected or listed, also if it reaches a depot while headquarters' data.db is corrupt.

The runbook's "A database is corrupt" replaces that file from the depot's snapshot. The control only stops headquarters.
"""

import json
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import ISOLATED_EXIT_CODE, Fleet, check_true, run_scenario, wait_until
from support.depot_links import count_rows, poll_until
from support.recovery import corrupt_table, stop_server

SCHEMA_SQL = "CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT); INSERT INTO job VALUES (1, 'new');"
MIGRATION_SQL = """
CREATE TABLE state(id INTEGER PRIMARY KEY, code TEXT UNIQUE);
INSERT INTO state(code) SELECT DISTINCT state FROM job;
ALTER TABLE job ADD state_id INTEGER REFERENCES state;
UPDATE job SET state_id = (SELECT id FROM state WHERE code = job.state);
ALTER TABLE job DROP state;
"""
STATE_QUERY = "SELECT job.id, code FROM job LEFT JOIN state ON state.id = state_id ORDER BY 1"
EXPECTED_ROWS = [(1, "done"), (2, "urgent")]


def count_listed_entries(fleet: Fleet, site: str) -> int:
    status = fleet.get_status(site)
    review = json.loads(fleet.run_command("review", site, "--json").stdout)
    return review["entry_count"] + status["dropped_value_count"] + status["quarantined_edit_count"]


def push_during_corruption(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_depot("north")
    fleet.add_devices("laptop")
    fleet.execute_sql("laptop", "UPDATE job SET state = 'done' WHERE id = 1; INSERT INTO job VALUES (2, 'urgent')")
    fleet.publish_migration(MIGRATION_SQL)
    wait_until(
        lambda: fleet.query_rows("north", "SELECT schema_version FROM syncline_status") == [(2,)], "north migrates"
    )

    stop_server(fleet, "hq")
    if not is_control:
        corrupt_table(fleet, "hq", "job")
        fleet.run_command("digest", "hq", expected_code=1)  # It reports the corruption.
    fleet.run_command("sync", "laptop", "--depot", fleet.addresses["north"], expected_code=ISOLATED_EXIT_CODE)
    wait_until(lambda: count_rows(fleet, "north", "syncline_quarantine") == 1, "north holds the late edits")
    fleet.start_server("hq")
    fleet.sync_device("laptop")
    poll_until(lambda: fleet.query_rows("hq", STATE_QUERY) == EXPECTED_ROWS, 60)
    for _ in range(2):
        time.sleep(2)
        fleet.sync_device("laptop")

    rows = fleet.query_rows("laptop", STATE_QUERY)
    entry_counts = {site: count_listed_entries(fleet, site) for site in ("laptop", "north", "hq")}
    warnings = {site: fleet.get_status(site)["warnings"] for site in ("laptop", "hq")}
    check_true(
        rows == EXPECTED_ROWS or (entry_counts["laptop"] > 0 and entry_counts["hq"] > 0),
        f"the laptop shows {rows} instead of {EXPECTED_ROWS}, with {entry_counts=} and {warnings=}",
    )


run_scenario(push_during_corruption)
