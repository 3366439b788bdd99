#!/usr/bin/env python3
"""P3, QUARANTINE-5: a pinned site applies the fitting edits of a laptop that has updated a concurrently deleted row.

Trigger: that update replaces a write which follows the DELETE and which the pinned site holds. No site inserts the row.
In the control the DELETE follows that write.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.clocks import JOB_SCHEMA_SQL
from fleet import Fleet, check_equal, run_scenario


def update_concurrently_deleted_row(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    fleet.add_devices("pinned", "first", "second")
    fleet.run_command("pin", "pinned", 1)
    fleet.publish_migration("ALTER TABLE job ADD priority INTEGER;")
    fleet.sync_all()
    edits = [
        ("pinned", "DELETE FROM job WHERE id = 1"),
        ("first", "UPDATE job SET note = 'open', priority = 1 WHERE id = 1"),
    ]
    for site, sql in reversed(edits) if is_control else edits:
        fleet.execute_sql(site, sql)
    for site in "first", "second", "pinned":
        fleet.sync_device(site)
    for job_id in 1, 2:
        fleet.execute_sql("second", f"UPDATE job SET note = 'done' WHERE id = {job_id}")
        fleet.sync_all()
    reasons = fleet.query_rows("pinned", "SELECT reason FROM syncline_quarantine")
    check_equal(fleet.query_rows("pinned", "SELECT * FROM job"), [(2, "done")], f"jobs (quarantine reasons={reasons})")


run_scenario(update_concurrently_deleted_row)
