#!/usr/bin/env python3
"""CLIENT-10, B9: a late edit of a deleted row does not reach a row that a migration inserted without a key.

Trigger: the table's only remaining row is a placeholder with the key 0, so the allocator treats the table as emptied by
the migration, which deletes nothing. The control has no placeholder.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import HEADQUARTERS, Fleet, run_scenario

SCHEMA_SQL = (
    "CREATE TABLE part(id INTEGER PRIMARY KEY, name TEXT, price INT); INSERT INTO part VALUES (1, 'washer', 1);"
)


def seed_beside_placeholder(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL + ("" if is_control else "INSERT INTO part VALUES (0, 'none', 0);"))
    fleet.add_devices("laptop")
    fleet.execute_sql(HEADQUARTERS, "DELETE FROM part WHERE name = 'washer'")
    fleet.publish_with_key_policy("INSERT INTO part(name, price) VALUES ('boiler', 3000);", "CONTINUE ON part")
    fleet.execute_sql("laptop", "UPDATE part SET price = 2 WHERE name = 'washer'")
    fleet.sync_all()
    fleet.check_all_devices("SELECT name, price FROM part WHERE id > 0", [("boiler", 3000)])


run_scenario(seed_beside_placeholder)
