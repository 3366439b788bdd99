#!/usr/bin/env python3
"""SCHEMA-5: a table that one migration empties and the next refills gets the keys that SQLite assigns.

Trigger: between the two migrations, a laptop that has not yet received the first deletes one of the old rows and syncs.
In the control the laptop deletes the row before the first migration, and syncs at the same time.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, run_scenario
from support.migrations import wait_for_corrections

SCHEMA_SQL = """
CREATE TABLE state(id INTEGER PRIMARY KEY, name TEXT);
INSERT INTO state(name) VALUES ('open'), ('done'), ('unused');
"""
DELETE_SQL = "DELETE FROM state WHERE name = 'unused'"


def refill_after_late_delete(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("laptop")
    if is_control:
        fleet.execute_sql("laptop", DELETE_SQL)
    fleet.publish_migration("DELETE FROM state;")
    if not is_control:
        fleet.execute_sql("laptop", DELETE_SQL)
    fleet.sync_all()
    wait_for_corrections(fleet, "laptop")
    fleet.publish_with_key_policy("INSERT INTO state(name) VALUES ('Open'), ('Done');", "REUSE ON state")
    fleet.sync_all()
    fleet.check_all_devices("SELECT id, name FROM state ORDER BY id", [(1, "Open"), (2, "Done")])


run_scenario(refill_after_late_delete)
