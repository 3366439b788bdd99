#!/usr/bin/env python3
"""B1, P12: the runbook's procedure for a headquarters without a backup keeps every synced edit, or names those that it omits.

The fleet is at feature level 5. A laptop pushes a late edit of a corrected migration after headquarters is lost.
Trigger: release 0.4.0 published that migration before the upgrade. In the control, it is published at level 5.
"""

import json
import shutil
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import LAUNCHER, Fleet, check_true, get_previous_launcher, run_scenario, wait_until
from support.migrations import VERSION_QUERY
from support.sync_processes import stop_server

SCHEMA_SQL = """
CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT, note TEXT);
INSERT INTO job VALUES (1, 'new', ''), (2, 'done', '');
"""
MIGRATION_SQL = """
CREATE TABLE state(id INTEGER PRIMARY KEY, code TEXT UNIQUE);
INSERT INTO state(code) SELECT DISTINCT state FROM job;
ALTER TABLE job ADD state_id INTEGER REFERENCES state;
UPDATE job SET state_id = (SELECT id FROM state WHERE code = job.state);
ALTER TABLE job DROP state;
"""
STATE_QUERY = "SELECT code FROM job JOIN state ON state.id = state_id WHERE job.id = 1"
RECEIVED_QUERY = "SELECT 1 FROM job WHERE note = 'visited' UNION ALL SELECT 1 FROM syncline_quarantine"


def lose_upgraded_headquarters(fleet: Fleet, is_control: bool) -> None:
    fleet.launcher = get_previous_launcher("0.4.0")
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_depot("north")
    fleet.add_depot("south")
    fleet.add_devices("laptop")
    if not is_control:
        fleet.publish_migration(MIGRATION_SQL)
    fleet.launcher = LAUNCHER
    for depot in "hq", "north", "south":
        stop_server(fleet, depot)
        fleet.start_server(depot)
    wait_until(
        lambda: fleet.run_command("raise-level", "hq", "--past", "laptop", expected_code=None).returncode == 0,
        "raise-level succeeds",
    )
    wait_until(lambda: fleet.get_status("north")["feature_level"] >= 5, "north has feature_level 5 or more")
    if is_control:
        fleet.publish_migration(MIGRATION_SQL)
    wait_until(lambda: fleet.query_rows("north", VERSION_QUERY) == [(2,)], "north migrates")
    fleet.execute_sql("laptop", "UPDATE job SET state = 'invoiced', note = 'visited' WHERE id = 1")
    fleet.kill_server("hq")
    shutil.rmtree(fleet.root / "hq")

    fleet.sync_device("laptop", "north")
    wait_until(lambda: bool(fleet.query_rows("north", RECEIVED_QUERY)), "north has merged or holds the edit")
    # Step 3 copies the rows of north, and step 5 repeats the edits that its quarantine lists.
    state = fleet.query_rows("north", STATE_QUERY)
    quarantine = json.loads(fleet.run_command("quarantine", "north", "--json").stdout)
    script_file = fleet.root / "held.sql"
    fleet.run_command("export", "laptop", script_file, "--missing-from", fleet.root / "north")
    is_exported = "invoiced" in script_file.read_text()
    check_true(
        state == [("invoiced",)] or quarantine["quarantined_edit_count"] + quarantine["dropped_value_count"] > 0,
        f"north shows {state=} instead of 'invoiced', and its quarantine is empty; {is_exported=}",
    )


run_scenario(lose_upgraded_headquarters)
