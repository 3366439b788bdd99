#!/usr/bin/env python3
"""Headquarters lists a late value that a later version has dropped under its author (P11, R2).

Trigger: version 2 moves the address to another table, and version 3 drops it there. Ana wrote it on version 1. In the
control version 2 only renames the column.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.migrations import list_dropped_values, wait_for_corrections
from fleet import HEADQUARTERS, Fleet, check_true, run_scenario

SCHEMA_SQL = "CREATE TABLE customer(id INTEGER PRIMARY KEY, address TEXT); INSERT INTO customer VALUES (1, 'Old');"
MIGRATIONS = [
    """CREATE TABLE site(id INTEGER PRIMARY KEY, customer_id INTEGER REFERENCES customer, address TEXT);
    INSERT INTO site(customer_id, address) SELECT id, address FROM customer; ALTER TABLE customer DROP address;""",
    "ALTER TABLE site DROP address;",
]
CONTROL_MIGRATIONS = ["ALTER TABLE customer RENAME address TO street;", "ALTER TABLE customer DROP street;"]


def write_address_offline(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("ana")
    fleet.execute_sql("ana", "UPDATE customer SET address = 'New'")
    for sql in CONTROL_MIGRATIONS if is_control else MIGRATIONS:
        fleet.publish_migration(sql)
    for _ in range(3):
        fleet.sync_device("ana")
        wait_for_corrections(fleet, "ana")
    entries = [(entry["author"], *entry["values"].values()) for entry in list_dropped_values(fleet, HEADQUARTERS)]
    check_true(("ana", "New") in entries, f"headquarters lists no value of author=ana: entries={entries}")


run_scenario(write_address_offline)
