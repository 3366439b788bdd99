#!/usr/bin/env python3
"""SYNC-1, STATUS-4, P9: after a sync that exits with 0 and leaves no pending edit, the depot has the site's edits.

Trigger: 'restore' defers an unsent edit because the backup has drift, and the backup has an earlier schema version than
the edit. After 'repair', the first sync receives that version but does not send the edit. The control has no migration.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario
from support.recovery import JOB_SQL


def sync_deferred_edit(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SQL)
    fleet.add_devices("laptop")
    fleet.execute_sql("laptop", "ALTER TABLE job ADD extra")
    fleet.run_command("backup", "laptop", fleet.root / "laptop.backup")
    fleet.run_command("repair", "laptop")
    if not is_control:
        fleet.publish_migration("ALTER TABLE job ADD note TEXT;")
    fleet.sync_all()
    fleet.execute_sql("laptop", "UPDATE job SET state = 'done' WHERE id = 1")
    fleet.run_command("restore", "laptop", fleet.root / "laptop.backup")
    fleet.run_command("repair", "laptop")
    result = fleet.run_command("sync", "laptop", expected_code=None)
    if result.returncode != 0 or fleet.get_status("laptop")["pending_edit_count"]:
        fleet.sync_device("laptop")
    rows = fleet.query_rows("laptop", "SELECT state FROM job WHERE id = 1")
    fleet.add_devices("reader")
    fleet.sync_device("reader")
    rows += fleet.query_rows("reader", "SELECT state FROM job WHERE id = 1")
    check_equal(rows, [("done",), ("done",)], "state at laptop and reader")


run_scenario(sync_deferred_edit)
