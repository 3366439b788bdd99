#!/usr/bin/env python3
"""SCHEMA-5: a late DELETE of an adopted row does not shift the keys with which a file refills a cleared table.

Trigger: a second file clears the table again. The control omits that file.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, run_scenario


def refill_after_late_delete(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(
        "CREATE TABLE state(id INTEGER PRIMARY KEY, name TEXT); INSERT INTO state VALUES (1, 'open');"
    )
    fleet.add_devices("laptop")
    for _ in range(1 if is_control else 2):
        fleet.publish_migration("DELETE FROM state;")
    fleet.execute_sql("laptop", "DELETE FROM state WHERE id = 1")
    fleet.sync_all()
    fleet.publish_with_key_policy("INSERT INTO state(name) VALUES ('Open');", "REUSE ON state")
    fleet.sync_all()
    fleet.check_all_devices("SELECT * FROM state", [(1, "Open")])


run_scenario(refill_after_late_delete)
