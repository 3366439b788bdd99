#!/usr/bin/env python3
"""B3, B9: an edit does not reach another row that had, or gets, its key.

Trigger: a migration deletes one row with WHERE, the application deletes the other, and a later migration inserts a row
without a key. It gets a deleted key, and a pinned laptop applies the new row's UPDATE to the old row. With --late, an
offline laptop's DELETE of the old row deletes the new one everywhere. In the control the application deletes both rows.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import HEADQUARTERS, Fleet, check_equal, run_scenario

SCHEMA_SQL = """
CREATE TABLE part(id INTEGER PRIMARY KEY, name TEXT, price INT);
INSERT INTO part VALUES (1, 'washer', 1), (2, 'nut', 1);
"""
DELETE_SQL = "DELETE FROM part WHERE name = 'washer';"


def insert_after_partial_delete(fleet: Fleet, is_control: bool) -> None:
    is_late = "--late" in sys.argv
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("laptop")
    if not is_late:
        fleet.run_command("pin", "laptop", 1)
    if not is_control:
        fleet.publish_migration(DELETE_SQL)
    fleet.execute_sql(HEADQUARTERS, "DELETE FROM part")
    fleet.publish_with_key_policy("INSERT INTO part(name, price) VALUES ('boiler', 3000);", "CONTINUE ON part")
    if is_late:
        fleet.execute_sql("laptop", DELETE_SQL)
        fleet.sync_all()
        fleet.check_all_devices("SELECT name, price FROM part", [("boiler", 3000)])
    else:
        fleet.execute_sql(HEADQUARTERS, "UPDATE part SET price = 3500 WHERE name = 'boiler'")
        fleet.sync_all()
        rows = fleet.query_rows("laptop", "SELECT name, price FROM part WHERE name != 'boiler' AND price != 1")
        check_equal(rows, [], "old rows with the new row's price")


run_scenario(insert_after_partial_delete)
