#!/usr/bin/env python3
"""SCHEMA-5: a migration that sets an AUTOINCREMENT counter assigns the keys that SQLite assigns.

Trigger: it sets the first key of a table that has never had a row, with SQLite's idiom INSERT INTO sqlite_sequence.
The control advances the counter by inserting and deleting a row instead.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, run_scenario

SCHEMA_SQL = "CREATE TABLE account(id INTEGER PRIMARY KEY AUTOINCREMENT, name TEXT);"
INSERT_SQL = "INSERT INTO account(name) VALUES ('cash'), ('bank');"


def check_assigned_keys(fleet: Fleet, schema_sql: str, migrations: list[str], expected_key: int) -> None:
    fleet.start_headquarters(schema_sql)
    fleet.add_devices("laptop")
    for sql in migrations:
        fleet.publish_migration(sql)
    fleet.sync_all()
    fleet.check_all_devices("SELECT * FROM account ORDER BY id", [(expected_key, "cash"), (expected_key + 1, "bank")])


def insert_after_initial_counter(fleet: Fleet, is_control: bool) -> None:
    counter_sql = (
        "INSERT INTO account VALUES (1000, ''); DELETE FROM account WHERE id = 1000;"
        if is_control
        else "INSERT INTO sqlite_sequence(name, seq) VALUES ('account', 1000);"
    )
    check_assigned_keys(fleet, SCHEMA_SQL, [counter_sql + INSERT_SQL], 1001)


if __name__ == "__main__":
    run_scenario(insert_after_initial_counter)
