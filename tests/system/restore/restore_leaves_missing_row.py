#!/usr/bin/env python3
"""QUARANTINE-2, CONFLICT-1: a restored laptop that has every edit holds none.

Trigger: since the backup, it has updated a row that another site inserted, and deleted concurrently. It then
catches up from a snapshot.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.clocks import JOB_SCHEMA_SQL, PHOTO_SCHEMA_SQL, MachineClocks, create_backlog, run_sync
from fleet import Fleet, check_equal, run_scenario


def restore_update_of_deleted_row(fleet: Fleet, is_control: bool) -> None:
    clocks = MachineClocks(fleet)
    fleet.start_headquarters(JOB_SCHEMA_SQL + PHOTO_SCHEMA_SQL)
    fleet.add_devices("laptop", "other")
    fleet.run_command("backup", "laptop", fleet.root / "backup")
    fleet.execute_sql("other", "INSERT INTO job VALUES (3, 'new')")
    fleet.sync_all()
    fleet.execute_sql("other", "DELETE FROM job WHERE id = 3")
    fleet.execute_sql("laptop", "UPDATE job SET note = 'done' WHERE id = 3")
    fleet.sync_all()
    if not is_control:
        fleet.run_command("restore", "laptop", fleet.root / "backup")
    create_backlog(clocks, "other")
    assert run_sync(fleet, "laptop")["is_snapshot_loaded"]
    fleet.sync_all()
    kinds = fleet.query_rows("laptop", "SELECT kind FROM syncline_conflicts")
    held_count = fleet.get_status("laptop")["quarantined_edit_count"]
    check_equal((held_count, kinds), (0, [("deleted",)]), "quarantined_edit_count and conflict kinds")


run_scenario(restore_update_of_deleted_row)
