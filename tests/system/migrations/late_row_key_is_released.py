#!/usr/bin/env python3
"""SCHEMA-5, P9: a migrated laptop's edit of a deleted row does not change the row that a later file inserts.

Trigger: a pinned site inserts and deletes that row after a file has cleared the table. In the control it has migrated.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario


def refill_after_late_row(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(
        "CREATE TABLE state(id INTEGER PRIMARY KEY, name TEXT); INSERT INTO state VALUES (1, 'open');"
    )
    fleet.add_devices("pinned", "laptop")
    if not is_control:
        fleet.run_command("pin", "pinned", 1)
    fleet.publish_migration("DELETE FROM state;")
    fleet.sync_all()
    fleet.execute_sql("pinned", "INSERT INTO state VALUES (2, 'temporary')")
    fleet.sync_all()
    fleet.execute_sql("pinned", "DELETE FROM state WHERE id = 2")
    fleet.sync_device("pinned")
    fleet.publish_with_key_policy("INSERT INTO state(name) VALUES ('Open'), ('Done');", "CONTINUE ON state")
    fleet.execute_sql("laptop", "DELETE FROM state WHERE name = 'temporary'")
    fleet.sync_all()
    rows = fleet.query_rows("laptop", "SELECT name FROM state ORDER BY id")
    check_equal(rows, [("Open",), ("Done",)], "laptop: rows of state")


run_scenario(refill_after_late_row)
