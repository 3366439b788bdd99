#!/usr/bin/env python3
"""A correction that has deleted a row is undone when a write of that row on the new schema arrives (L4, P12).

Ben has migrated and adds a note offline. Ana, on the old version, then cancels the job, and syncs first. Trigger: Ana's
application saves with REPLACE, so the correction's DELETE is dated after Ben's note. The control saves with UPDATE.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.migrations import wait_for_corrections
from fleet import HEADQUARTERS, Fleet, check_equal, run_scenario

SCHEMA_SQL = "CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT); INSERT INTO job VALUES (11, 'open'), (12, 'open');"
MIGRATION_SQL = "ALTER TABLE job ADD note TEXT; DELETE FROM job WHERE state = 'cancelled';"
REVIEW_TIMEOUT_S = 40
QUERY = "SELECT id, note FROM job ORDER BY 1"
EXPECTED_ROWS = [(11, "replaced the pump"), (12, None)]


def add_note_offline(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("ana", "ben")
    fleet.publish_migration(MIGRATION_SQL)
    fleet.sync_device("ben")
    fleet.execute_sql("ben", "UPDATE job SET note = 'replaced the pump' WHERE id = 11")
    fleet.execute_sql(
        "ana",
        "UPDATE job SET state = 'cancelled' WHERE id = 11"
        if is_control
        else "REPLACE INTO job VALUES (11, 'cancelled')",
    )
    for site in "ana", "ben":
        fleet.sync_device(site)
        wait_for_corrections(fleet, site)
    deadline = time.monotonic() + REVIEW_TIMEOUT_S
    while fleet.query_rows(HEADQUARTERS, QUERY) != EXPECTED_ROWS and time.monotonic() < deadline:
        time.sleep(0.5)
    fleet.sync_all()

    conflicts = fleet.query_rows("ben", "SELECT kind, lost_value FROM syncline_conflicts")
    check_equal(fleet.query_rows("ben", QUERY), EXPECTED_ROWS, f"the jobs at site=ben, {conflicts=}")


run_scenario(add_note_offline)
