#!/usr/bin/env python3
"""B1, X2: `restore` keeps an unsent write of the upgraded application, also one that clears an added column.

Trigger: the backup precedes the application's upgrade, so it has the old pin. The control makes it afterwards.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, run_scenario

SCHEMA_SQL = "CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT); INSERT INTO job VALUES (1, 'new');"


def restore_over_unsent_replace(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("office", "laptop")
    fleet.run_command("pin", "laptop", 1)
    fleet.publish_migration("PRAGMA syncline_compatible_from = 1; ALTER TABLE job ADD discount INTEGER;")
    fleet.sync_device("office")
    fleet.execute_sql("office", "UPDATE job SET discount = 5")
    fleet.sync_all()
    backup_file = fleet.root / "laptop.backup"
    if not is_control:
        fleet.run_command("backup", "laptop", backup_file)
    fleet.run_command("pin", "laptop", 2)
    if is_control:
        fleet.run_command("backup", "laptop", backup_file)

    fleet.execute_sql("laptop", "INSERT OR REPLACE INTO job(id, state, discount) VALUES (1, 'done', NULL)")
    fleet.run_command("restore", "laptop", backup_file)
    fleet.run_command("pin", "laptop", 2)  # The application pins its site whenever it starts.
    fleet.sync_all()
    fleet.check_all_devices("SELECT state, discount FROM job", [("done", None)])


run_scenario(restore_over_unsent_replace)
