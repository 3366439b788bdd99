#!/usr/bin/env python3
"""N3, X2: an old application's unsent REPLACEs keep the added columns, also those that the backup has too.

Trigger: the backup has the first of two unsent REPLACEs. The control makes the backup before both.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, run_scenario

SCHEMA_SQL = "CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT); INSERT INTO job VALUES (1, 'new'), (2, 'new');"


def restore_between_unsent_replaces(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("new", "old")
    fleet.run_command("pin", "old", 1)
    fleet.publish_migration("PRAGMA syncline_compatible_from = 1; ALTER TABLE job ADD priority INTEGER;")
    fleet.sync_device("new")
    fleet.execute_sql("new", "UPDATE job SET priority = 4 + id")
    fleet.sync_all()

    backup_file = fleet.root / "old.backup"
    if is_control:
        fleet.run_command("backup", "old", backup_file)
    fleet.execute_sql("old", "INSERT OR REPLACE INTO job(id, state) VALUES (1, 'open'), (2, 'open')")
    if not is_control:
        fleet.run_command("backup", "old", backup_file)
    fleet.execute_sql("old", "INSERT OR REPLACE INTO job(id, state) VALUES (2, 'done')")
    fleet.run_command("restore", "old", backup_file)
    fleet.sync_all()
    fleet.check_all_devices("SELECT state, priority FROM job ORDER BY id", [("open", 5), ("done", 6)])


run_scenario(restore_between_unsent_replaces)
