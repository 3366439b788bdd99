#!/usr/bin/env python3
"""CLIENT-10, B9: a migration's INSERT does not reuse a deleted key after the file renames the table."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario

SCHEMA = """
CREATE TABLE part(id INTEGER PRIMARY KEY, name TEXT NOT NULL, price INTEGER);
INSERT INTO part VALUES (1, 'pipe', 10), (2, 'valve', 20), (3, 'washer', 1);
"""
STATEMENTS = ["ALTER TABLE part RENAME TO item;", "INSERT INTO item(name, price) VALUES ('boiler', 3000);"]


def insert_after_rename(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA)
    fleet.add_devices("a")
    fleet.execute_sql("hq", "DELETE FROM part WHERE name = 'washer'")
    if is_control:
        fleet.publish_migration(STATEMENTS[0])
        fleet.publish_with_key_policy(STATEMENTS[1], "CONTINUE ON item")
    else:
        fleet.publish_with_key_policy("".join(STATEMENTS), "CONTINUE ON part")
    fleet.execute_sql("a", "UPDATE part SET price = 2 WHERE name = 'washer'")
    fleet.sync_all()
    for site in "hq", "a":
        rows = fleet.query_rows(site, "SELECT price FROM item WHERE name = 'boiler'")
        check_equal(rows, [(3000,)], f"{site}: price of the boiler")


run_scenario(insert_after_rename)
