#!/usr/bin/env python3
"""A late write that loses unseen to another laptop's late write is listed for its author (P9, R1).

Ana and Carl change one address offline, and Ana syncs first. Trigger: a corrected file has moved that column to another
table. The control's file converts it with a transform instead.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.migrations import count_listed_edits, wait_for_corrections
from fleet import HEADQUARTERS, Fleet, check_true, run_scenario

SCHEMA_SQL = (
    "CREATE TABLE customer(id INTEGER PRIMARY KEY, address TEXT); INSERT INTO customer VALUES (1, 'Old Street');"
)
CORRECTED_SQL = """
CREATE TABLE site(id INTEGER PRIMARY KEY, customer_id INTEGER REFERENCES customer, street TEXT);
INSERT INTO site(customer_id, street) SELECT id, address FROM customer;
ALTER TABLE customer DROP address;
"""
TRANSFORM_SQL = "ALTER TABLE customer ADD street TEXT; UPDATE customer SET street = trim(address); ALTER TABLE customer DROP address;"


def change_address_twice(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("ana", "carl")
    fleet.execute_sql("ana", "UPDATE customer SET address = 'Hill Road'")
    fleet.execute_sql("carl", "UPDATE customer SET address = 'Mill Lane'")
    fleet.publish_migration(TRANSFORM_SQL if is_control else CORRECTED_SQL)
    for site in fleet.devices:
        fleet.sync_device(site)
        wait_for_corrections(fleet, site)
    fleet.sync_all()

    fleet.check_all_devices(f"SELECT street FROM {'customer' if is_control else 'site'}", [("Mill Lane",)])
    listed_counts = {site: count_listed_edits(fleet, site) for site in ("ana", "carl", HEADQUARTERS)}
    check_true(listed_counts["ana"] > 0, f"the write 'Hill Road' has lost, and {listed_counts=}")


run_scenario(change_address_twice)
