#!/usr/bin/env python3
"""P12: a reference that the new schema writes to a migration's row keeps naming that row.

Trigger: a late INSERT has the key that the migration assigned. The control gives it another key.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, run_scenario
from support.migrations import wait_for_corrections

SCHEMA_SQL = """
CREATE TABLE customer(id INTEGER PRIMARY KEY, name TEXT UNIQUE);
CREATE TABLE job(id INTEGER PRIMARY KEY, customer_id INTEGER REFERENCES customer);
INSERT INTO customer VALUES (1, 'Acme');
"""


def insert_late_customer(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("ana", "ben")
    fleet.execute_sql("ana", f"INSERT INTO customer VALUES ({20 if is_control else 2}, 'Dune')")
    fleet.publish_migration("INSERT OR IGNORE INTO customer(name) VALUES ('house')")
    fleet.sync_device("ben")
    fleet.execute_sql("ben", "INSERT INTO job SELECT 1, id FROM customer WHERE name = 'house'")
    for site in "ben", "ana":
        fleet.sync_device(site)
    wait_for_corrections(fleet, "ana")
    fleet.sync_all()
    fleet.check_all_devices("SELECT name FROM job JOIN customer ON customer.id = customer_id", [("house",)])


run_scenario(insert_late_customer)
