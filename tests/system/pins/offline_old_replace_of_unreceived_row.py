#!/usr/bin/env python3
"""N3: an old application's REPLACE keeps the added columns, also of a row that its site has not received.

Trigger: the pinned laptop has the column, but lacks the row. In the control it receives the row first.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, run_scenario


def replace_unreceived_row(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT);")
    fleet.add_devices("new", "old")
    fleet.run_command("pin", "old", 1)
    fleet.publish_migration("PRAGMA syncline_compatible_from = 1; ALTER TABLE job ADD priority INTEGER;")
    fleet.sync_all()
    fleet.execute_sql("new", "INSERT INTO job VALUES (1, 'new', 5)")
    fleet.sync_device("new")
    if is_control:
        fleet.sync_device("old")
    fleet.execute_sql("old", "INSERT OR REPLACE INTO job(id, state) VALUES (1, 'done')")
    fleet.sync_all()
    fleet.check_all_devices("SELECT state, priority FROM job", [("done", 5)])


run_scenario(replace_unreceived_row)
