#!/usr/bin/env python3
"""SCHEMA-5, B9: a late edit that a migration missed is listed, also if a newer edit of its author arrived first."""

import json
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import HEADQUARTERS, Fleet, check_true, run_scenario, wait_until

SCHEMA = """
CREATE TABLE rate(id INTEGER PRIMARY KEY, factor INTEGER);
CREATE TABLE invoice(id INTEGER PRIMARY KEY, amount INTEGER);
INSERT INTO rate VALUES (1, 100);
"""
QUERY = "SELECT amount FROM invoice WHERE id = 1"


def run_late_delivery(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA)
    fleet.add_devices("laptop")
    fleet.run_command("backup", "laptop", fleet.root / "laptop.backup")
    fleet.execute_sql("laptop", "INSERT INTO invoice VALUES (1, 5)")
    fleet.run_command("restore", "laptop", fleet.root / "laptop.backup")
    if not is_control:
        fleet.execute_sql("laptop", "INSERT INTO invoice VALUES (2, 7)")
    fleet.sync_all()
    fleet.publish_migration("UPDATE invoice SET amount = amount * (SELECT factor FROM rate);")
    fleet.sync_device("laptop/replaced-1")
    fleet.sync_all()
    wait_until(lambda: bool(fleet.query_rows(HEADQUARTERS, QUERY)), "headquarters merges invoice 1")
    rows = fleet.query_rows(HEADQUARTERS, QUERY)
    listed = json.loads(fleet.run_command("quarantine", HEADQUARTERS, "--json").stdout)["dropped_values"]
    check_true(
        rows == [(500,)] or bool(listed), f"invoice 1 has amount {rows}, expected 500 or a missed_migration entry"
    )


run_scenario(run_late_delivery)
