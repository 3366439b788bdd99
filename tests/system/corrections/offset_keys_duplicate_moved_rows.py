#!/usr/bin/env python3
"""The rows that a corrected file inserts keep their keys in every run, or the plan says why not (L3, L6, P12).

Trigger: the file moves prospects into the customer table under the keys id + max(customer.id). Ana has inserted an
unrelated customer on version 1, and Ben edits a moved row on version 2. In the control the offset is a literal.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.migrations import wait_for_corrections
from fleet import Fleet, run_scenario

SCHEMA_SQL = """
CREATE TABLE customer(id INTEGER PRIMARY KEY, name TEXT, phone TEXT);
CREATE TABLE prospect(id INTEGER PRIMARY KEY, name TEXT);
INSERT INTO customer VALUES (10, 'Acme', NULL);
INSERT INTO prospect VALUES (1, 'Bolt');
"""
MIGRATION_SQL = "INSERT INTO customer(id, name) SELECT id + {offset_sql}, name FROM prospect; DROP TABLE prospect;"


def insert_customer_offline(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("ana", "ben")
    fleet.execute_sql("ana", "INSERT INTO customer(name) VALUES ('Core')")
    fleet.publish_migration(MIGRATION_SQL.format(offset_sql="10" if is_control else "(SELECT max(id) FROM customer)"))
    fleet.sync_device("ben")
    fleet.execute_sql("ben", "UPDATE customer SET phone = '555' WHERE name = 'Bolt'")
    fleet.sync_device("ben")
    fleet.sync_device("ana")
    wait_for_corrections(fleet, "ana")
    fleet.sync_all()
    fleet.check_all_devices(
        "SELECT name, phone FROM customer ORDER BY name, id", [("Acme", None), ("Bolt", "555"), ("Core", None)]
    )


run_scenario(insert_customer_offline)
