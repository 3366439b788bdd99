#!/usr/bin/env python3
"""SCHEMA-5, P9: a migrated laptop's DELETE of a deleted row does not remove the row that a later file inserts.

Trigger: that row reused a cleared key, and an unmigrated site deletes the original row last. The control omits this.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, run_scenario


def refill_after_late_delete(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(
        "CREATE TABLE state(id INTEGER PRIMARY KEY, name TEXT); INSERT INTO state VALUES (1, 'open');"
    )
    fleet.add_devices("laptop", "author", "offline")
    fleet.publish_migration("DELETE FROM state;")
    fleet.sync_device("author")
    fleet.execute_sql("author", "INSERT INTO state VALUES (1, 'temporary')")
    fleet.sync_device("author")
    fleet.sync_device("laptop")
    fleet.execute_sql("author", "DELETE FROM state WHERE name = 'temporary'")
    fleet.sync_device("author")
    if not is_control:
        fleet.execute_sql("offline", "DELETE FROM state WHERE name = 'open'")
    fleet.sync_device("offline")
    fleet.publish_with_key_policy("INSERT INTO state(name) VALUES ('Open'), ('Done');", "CONTINUE ON state")
    fleet.execute_sql("laptop", "DELETE FROM state WHERE name = 'temporary'")
    fleet.sync_all()
    fleet.check_all_devices("SELECT name FROM state ORDER BY id", [("Open",), ("Done",)])


run_scenario(refill_after_late_delete)
