#!/usr/bin/env python3
"""SCHEMA-5: a table that one migration empties and the next refills gets the keys that SQLite assigns.

Trigger: the first file empties one table with a conditional DELETE, and another through its cascade.
In the control both tables get a DELETE without a condition.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.migrations import query_plain_sqlite
from fleet import Fleet, run_scenario

INSERT_SQL = "INSERT INTO region(name) VALUES ('north'); INSERT INTO zone(region_id) SELECT id FROM region;"
SCHEMA_SQL = f"""
CREATE TABLE region(id INTEGER PRIMARY KEY, name TEXT);
CREATE TABLE zone(id INTEGER PRIMARY KEY, region_id INT REFERENCES region ON DELETE CASCADE);
{INSERT_SQL}"""
KEY_QUERY = "SELECT region.id, zone.id FROM region, zone"


def refill_emptied_tables(fleet: Fleet, is_control: bool) -> None:
    delete_sql = "DELETE FROM zone; DELETE FROM region;" if is_control else "DELETE FROM region WHERE id > 0;"
    migrations = ["PRAGMA foreign_keys = ON;" + delete_sql, INSERT_SQL]
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.publish_migration(migrations[0])
    fleet.publish_with_key_policy(INSERT_SQL, "REUSE ON region", "REUSE ON zone")
    fleet.add_devices("laptop")
    fleet.check_all_devices(KEY_QUERY, query_plain_sqlite([SCHEMA_SQL, *migrations], KEY_QUERY))


run_scenario(refill_emptied_tables)
