#!/usr/bin/env python3
"""CLIENT-10, B9: a late edit of a deleted row does not reach a row that a migration inserted without a key."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, run_scenario

SCHEMA = """
CREATE TABLE part(id INTEGER PRIMARY KEY, name TEXT, price INT);
INSERT INTO part(name, price) VALUES ('valve', 40), ('washer', 1);
"""


def seed_after_delete(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA)
    fleet.add_devices("a")
    fleet.execute_sql("hq", "DELETE FROM part WHERE name = 'washer'")
    insert_sql = "INSERT INTO part(name, price) VALUES ('boiler', 3000);"
    if is_control:
        fleet.execute_sql("hq", insert_sql)
    else:
        fleet.publish_with_key_policy(insert_sql, "CONTINUE ON part")  # The trigger.
    fleet.execute_sql("a", "UPDATE part SET price = 2 WHERE name = 'washer'")
    fleet.sync_all()
    fleet.check_all_devices("SELECT name, price FROM part ORDER BY id", [("valve", 40), ("boiler", 3000)])


run_scenario(seed_after_delete)
