#!/usr/bin/env python3
"""SCHEMA-5: a reset AUTOINCREMENT counter holds while the table stays empty.

Trigger: a second file clears the table and resets the counter again. The control omits that file.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.migrations import query_plain_sqlite
from fleet import Fleet, run_scenario

INSERT_SQL = "INSERT INTO state(name) VALUES ('open');"
SCHEMA_SQL = "CREATE TABLE state(id INTEGER PRIMARY KEY AUTOINCREMENT, name TEXT);" + INSERT_SQL
RESET_SQL = "DELETE FROM state; DELETE FROM sqlite_sequence WHERE name = 'state';"
KEY_QUERY = "SELECT id FROM state"


def reset_counter_twice(fleet: Fleet, is_control: bool) -> None:
    migrations = [RESET_SQL] * (1 if is_control else 2) + [INSERT_SQL]
    fleet.start_headquarters(SCHEMA_SQL)
    for sql in migrations[:-1]:
        fleet.publish_migration(sql)
    fleet.publish_with_key_policy(INSERT_SQL, "REUSE ON state")
    fleet.add_devices("laptop")
    fleet.check_all_devices(KEY_QUERY, query_plain_sqlite([SCHEMA_SQL, *migrations], KEY_QUERY))


run_scenario(reset_counter_twice)
