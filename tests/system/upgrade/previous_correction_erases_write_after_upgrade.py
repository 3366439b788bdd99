#!/usr/bin/env python3
"""L4, P12, U1: a write on the new schema that reaches the upgraded headquarters undoes the correction that deleted its row.

Ben has migrated and adds a note offline. Ana, on the old version, then cancels the job with REPLACE, and syncs first.
Trigger: headquarters still runs 0.4.0 when it corrects Ana's edit. In the control it is upgraded before that.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.clocks import stop_server
from support.migrations import wait_for_corrections
from fleet import HEADQUARTERS, LAUNCHER, Fleet, check_equal, get_previous_launcher, run_scenario

SCHEMA_SQL = "CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT); INSERT INTO job VALUES (11, 'open'), (12, 'open');"
MIGRATION_SQL = "ALTER TABLE job ADD note TEXT; DELETE FROM job WHERE state = 'cancelled';"
REVIEW_TIMEOUT_S = 40
QUERY = "SELECT id, note FROM job ORDER BY 1"
EXPECTED_ROWS = [(11, "replaced the pump"), (12, None)]


def upgrade_fleet(fleet: Fleet) -> None:
    stop_server(fleet, HEADQUARTERS)
    fleet.launcher = LAUNCHER
    fleet.start_server(HEADQUARTERS)


def add_note_offline(fleet: Fleet, is_control: bool) -> None:
    fleet.launcher = get_previous_launcher("0.4.0")
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("ana", "ben")
    fleet.publish_migration(MIGRATION_SQL)
    fleet.sync_device("ben")
    fleet.execute_sql("ben", "UPDATE job SET note = 'replaced the pump' WHERE id = 11")
    fleet.execute_sql("ana", "REPLACE INTO job VALUES (11, 'cancelled')")
    if is_control:
        upgrade_fleet(fleet)
    for site in "ana", "ben":
        fleet.sync_device(site)
        wait_for_corrections(fleet, site)
        if fleet.launcher != LAUNCHER:
            upgrade_fleet(fleet)
    deadline = time.monotonic() + REVIEW_TIMEOUT_S
    while fleet.query_rows(HEADQUARTERS, QUERY) != EXPECTED_ROWS and time.monotonic() < deadline:
        time.sleep(0.5)
    fleet.sync_device("ben")

    conflicts = fleet.query_rows("ben", "SELECT kind, lost_value FROM syncline_conflicts")
    check_equal(fleet.query_rows("ben", QUERY), EXPECTED_ROWS, f"the jobs at site=ben, {conflicts=}")


run_scenario(add_note_offline)
