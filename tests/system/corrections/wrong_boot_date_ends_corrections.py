#!/usr/bin/env python3
"""Headquarters deletes no shadow replica under a clock that no other site has confirmed (K5, L3, P12).

Trigger: headquarters, the only depot, reboots with a date that is a year ahead, and serves for a few seconds without any
peer. Its clock is then corrected, and Ana syncs a late edit. In the control it reboots with the right date.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.clocks import DAY_S, MachineClocks, stop_server
from support.migrations import wait_for_corrections
from fleet import HEADQUARTERS, Fleet, check_equal, run_scenario

SCHEMA_SQL = "CREATE TABLE customer(id INTEGER PRIMARY KEY, address TEXT); INSERT INTO customer VALUES (1, 'Old');"
MIGRATION_SQL = """
CREATE TABLE site(id INTEGER PRIMARY KEY, customer_id INTEGER REFERENCES customer, address TEXT);
INSERT INTO site(customer_id, address) SELECT id, address FROM customer;
ALTER TABLE customer DROP address;
"""
SERVING_DURATION_S = 10


def reboot_with_wrong_date(fleet: Fleet, is_control: bool) -> None:
    clocks = MachineClocks(fleet)
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("ana")
    clocks.execute_sql("ana", "UPDATE customer SET address = 'New'")
    fleet.publish_migration(MIGRATION_SQL)

    stop_server(fleet, HEADQUARTERS)
    clocks.reboot_machine(HEADQUARTERS, 0 if is_control else 365 * DAY_S)
    fleet.start_server(HEADQUARTERS)
    time.sleep(SERVING_DURATION_S)
    stop_server(fleet, HEADQUARTERS)
    clocks.set_clock_error(HEADQUARTERS, 0)
    fleet.start_server(HEADQUARTERS)

    fleet.sync_device("ana")
    wait_for_corrections(fleet, "ana")
    fleet.sync_all()
    details = {
        "shadow_files": [path.name for path in (fleet.root / HEADQUARTERS / "shadow").iterdir()],
        "warnings": fleet.get_status(HEADQUARTERS)["warnings"][:1],
    }
    check_equal(fleet.query_rows("ana", "SELECT address FROM site"), [("New",)], f"addresses of site=ana, {details}")


run_scenario(reboot_with_wrong_date)
