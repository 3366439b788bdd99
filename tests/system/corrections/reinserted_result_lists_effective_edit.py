#!/usr/bin/env python3
"""A late write that every site shows is not listed as missed_migration (L2, R2).

Trigger: the file moves addresses to a table. Ana clears an address and Carl then writes a new one, both on version 1,
so corrections delete the row and insert it again. Ben's offline note on that row arrives last. In the control Ana
writes another address instead of clearing it.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.migrations import list_dropped_values, wait_for_corrections
from fleet import HEADQUARTERS, Fleet, check_equal, run_scenario

SCHEMA_SQL = "CREATE TABLE customer(id INTEGER PRIMARY KEY, address TEXT); INSERT INTO customer VALUES (1, 'Old');"
MIGRATION_SQL = """
CREATE TABLE site(id INTEGER PRIMARY KEY, customer_id INTEGER REFERENCES customer, address TEXT, note TEXT);
INSERT INTO site(customer_id, address) SELECT id, address FROM customer WHERE address IS NOT NULL;
ALTER TABLE customer DROP address;
"""
REVIEW_DELAY_S = 5


def clear_and_rewrite_address(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("ana", "ben", "carl")
    fleet.execute_sql("ana", "UPDATE customer SET address = " + ("'Other'" if is_control else "NULL"))
    fleet.execute_sql("carl", "UPDATE customer SET address = 'New'")
    fleet.publish_migration(MIGRATION_SQL)
    fleet.sync_device("ben")
    fleet.execute_sql("ben", "UPDATE site SET note = 'dog'")
    for site in "ana", "carl", "ben":
        fleet.sync_device(site)
        wait_for_corrections(fleet, site)
    time.sleep(REVIEW_DELAY_S)  # No documented counter shows a pending review of the sent corrections.
    fleet.sync_all()
    fleet.check_all_devices("SELECT address, note FROM site", [("New", "dog")])
    listed_values = {s: [entry["values"] for entry in list_dropped_values(fleet, s)] for s in (HEADQUARTERS, "carl")}
    check_equal(listed_values, {HEADQUARTERS: [], "carl": []}, "listed values")


run_scenario(clear_and_rewrite_address)
