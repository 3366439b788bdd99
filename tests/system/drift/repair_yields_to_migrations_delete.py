#!/usr/bin/env python3
"""X6, P12: `repair` records a missed write if a pending migration gives another result for it, or exits with 1.

A client has dropped the capture triggers. Ana then reopens a cancelled job, and headquarters publishes a file that deletes
cancelled jobs. The control runs `repair` before the publication; the edit is late in both.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario
from support.migrations import count_listed_edits, wait_for_corrections
from support.recovery import drop_capture_triggers, run_repair

SCHEMA_SQL = (
    "CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT); INSERT INTO job VALUES (11, 'cancelled'), (12, 'open');"
)
MIGRATION_SQL = "DELETE FROM job WHERE state = 'cancelled';"


def repair_reopened_job(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("ana")
    drop_capture_triggers(fleet, "ana", "job")
    fleet.execute_sql("ana", "UPDATE job SET state = 'done' WHERE id = 11")
    if not is_control:
        fleet.publish_migration(MIGRATION_SQL)
    result = run_repair(fleet, "ana", "a statement of a migration has replaced their values")
    if is_control:
        fleet.publish_migration(MIGRATION_SQL)
    fleet.sync_device("ana")
    wait_for_corrections(fleet, "ana")
    fleet.sync_all()

    entry_counts = {site: count_listed_edits(fleet, site) for site in ("hq", "ana")}
    if result.returncode == 0:
        check_equal(
            fleet.query_rows("ana", "SELECT * FROM job"),
            [(11, "done"), (12, "open")],
            f"jobs at site=ana, with {entry_counts=}, after repair printed {result.stdout!r}",
        )


run_scenario(repair_reopened_job)
