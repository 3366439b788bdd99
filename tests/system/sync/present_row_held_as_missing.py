#!/usr/bin/env python3
"""P2, P3, QUARANTINE-5: a pinned laptop applies a fitting update of a row that it has, and that author's later edits.

Trigger: one pull has the row's INSERT, an update that needs a newer version, and a fitting update of the same value.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario


def pull_insert_with_updates(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT);")
    fleet.add_devices("inserter", "planner", "updater", "reader")
    fleet.run_command("pin", "reader", 1)
    fleet.execute_sql("inserter", "INSERT INTO job VALUES (1, 'new')")
    fleet.sync_device("inserter")
    if is_control:
        fleet.sync_device("reader")
    fleet.publish_migration("ALTER TABLE job ADD priority INTEGER;")
    fleet.sync_device("planner")
    fleet.execute_sql("planner", "UPDATE job SET state = 'planned', priority = 1")
    fleet.sync_device("planner")
    fleet.sync_device("updater")
    for state in "started", "done":
        fleet.execute_sql("updater", f"UPDATE job SET state = '{state}'")
        fleet.sync_device("updater")
    for _ in range(3):
        fleet.sync_device("reader")
    held_rows = fleet.query_rows("reader", "SELECT reason, edit_count FROM syncline_quarantine")
    check_equal(fleet.query_rows("reader", "SELECT * FROM job"), [(1, "done")], f"reader's jobs with {held_rows=}")


run_scenario(pull_insert_with_updates)
