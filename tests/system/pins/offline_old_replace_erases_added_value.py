#!/usr/bin/env python3
"""N3: an old application's REPLACE keeps the added columns, which it cannot see.

Trigger: the pinned laptop has the column, but was offline while another site wrote the value.
In the control it was offline since before the migration.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, run_scenario

SCHEMA_SQL = "CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT); INSERT INTO job VALUES (1, 'new');"


def replace_while_offline(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("new", "old")
    fleet.run_command("pin", "old", 1)
    fleet.publish_migration("PRAGMA syncline_compatible_from = 1; ALTER TABLE job ADD priority INTEGER;")
    if not is_control:
        fleet.sync_device("old")
    fleet.sync_device("new")
    fleet.execute_sql("new", "UPDATE job SET priority = 5")
    fleet.sync_device("new")
    fleet.execute_sql("old", "INSERT OR REPLACE INTO job(id, state) VALUES (1, 'done')")
    fleet.sync_all()
    fleet.check_all_devices("SELECT state, priority FROM job", [("done", 5)])


run_scenario(replace_while_offline)
