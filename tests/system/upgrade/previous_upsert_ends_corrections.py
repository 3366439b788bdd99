#!/usr/bin/env python3
"""L3, P12, U1: the upgrade does not end the corrections of a file that release 0.4.0 has published.

The file resolves a merged duplicate, upserts another part and moves the addresses to a new table. An address is edited late.
Trigger: headquarters is upgraded before that first late edit. In the control, 0.4.0 corrects it.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.clocks import stop_server
from support.migrations import wait_for_corrections
from fleet import HEADQUARTERS, LAUNCHER, Fleet, check_equal, get_previous_launcher, run_scenario

SCHEMA_SQL = """
CREATE TABLE part(id INTEGER PRIMARY KEY, code TEXT NOT NULL UNIQUE, price INTEGER);
CREATE TABLE customer(id INTEGER PRIMARY KEY, address TEXT);
INSERT INTO part VALUES (1, 'VALVE', 10);
INSERT INTO customer VALUES (1, 'Old Street');
"""
MIGRATION_SQL = """
UPDATE part SET code = 'SEAL-2' WHERE id = 11;
INSERT INTO part(code, price) VALUES ('VALVE', 12) ON CONFLICT DO UPDATE SET price = excluded.price;
CREATE TABLE site(id INTEGER PRIMARY KEY, customer_id INTEGER, address TEXT);
INSERT INTO site(customer_id, address) SELECT id, address FROM customer;
ALTER TABLE customer DROP address;
"""


def upgrade_before_correction(fleet: Fleet, is_control: bool) -> None:
    fleet.launcher = get_previous_launcher("0.4.0")
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("ana", "ben")
    fleet.execute_sql("ana", "INSERT INTO part VALUES (10, 'SEAL', 3)")
    fleet.execute_sql("ben", "INSERT INTO part VALUES (11, 'SEAL', 4)")
    fleet.sync_all()
    fleet.execute_sql("ana", "UPDATE customer SET address = 'New Street'")
    fleet.publish_migration(MIGRATION_SQL)
    if not is_control:
        stop_server(fleet, HEADQUARTERS)
        fleet.launcher = LAUNCHER
        fleet.start_server(HEADQUARTERS)
    fleet.sync_device("ana")
    wait_for_corrections(fleet, "ana")
    warnings = fleet.get_status(HEADQUARTERS)["warnings"]
    rows = fleet.query_rows(HEADQUARTERS, "SELECT address FROM site")
    check_equal(rows, [("New Street",)], f"the addresses at headquarters, {warnings=}")


run_scenario(upgrade_before_correction)
