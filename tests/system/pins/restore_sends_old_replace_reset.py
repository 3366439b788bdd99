#!/usr/bin/env python3
"""N3, X2: an old application's unsent REPLACE keeps the added columns, also when `restore` carries it over.

Trigger: the backup precedes the pin. The control makes the backup after the pin.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, run_scenario

SCHEMA_SQL = "CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT); INSERT INTO job VALUES (1, 'new');"


def restore_over_unsent_replace(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("new", "old")
    backup_file = fleet.root / "old.backup"
    if not is_control:
        fleet.run_command("backup", "old", backup_file)
    fleet.run_command("pin", "old", 1)
    if is_control:
        fleet.run_command("backup", "old", backup_file)
    fleet.publish_migration("PRAGMA syncline_compatible_from = 1; ALTER TABLE job ADD priority INTEGER;")
    fleet.sync_device("new")
    fleet.execute_sql("new", "UPDATE job SET priority = 5")
    fleet.sync_all()

    fleet.execute_sql("old", "INSERT OR REPLACE INTO job(id, state) VALUES (1, 'done')")
    fleet.run_command("restore", "old", backup_file)
    fleet.run_command("pin", "old", 1)  # The application pins its site whenever it starts.
    fleet.sync_all()
    fleet.check_all_devices("SELECT state, priority FROM job", [("done", 5)])


run_scenario(restore_over_unsent_replace)
