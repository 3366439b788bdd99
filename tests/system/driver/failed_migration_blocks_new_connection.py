#!/usr/bin/env python3
"""A4, N2: opening a connection takes no write lock, so a thread with a transaction can open another.

Trigger: the site has received a compatible migration, which fails on schema drift. The control has no drift.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario, wait_until
from support.java_clients import start_application

OPTIONS = "?schemaVersion=1&busyTimeout=5000"


def open_beside_transaction(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE job(id INTEGER PRIMARY KEY, price INT)")
    fleet.add_devices("a")
    with start_application(fleet, "a") as call_application:
        call_application("connect", "main", OPTIONS)
        if not is_control:
            fleet.execute_sql("a", "ALTER TABLE job ADD stray")
        fleet.publish_migration("PRAGMA syncline_compatible_from = 1; CREATE INDEX by_price ON job(price);")
        wait_until(lambda: has_received_migration(fleet), "the laptop has received the migration")
        check_equal(fleet.get_status("a")["schema_version"], 2 if is_control else 1, "the laptop's version")
        call_application("execute", "main", "BEGIN IMMEDIATE")
        check_equal(call_application("connect", "second", OPTIONS), "ok", "opening a second connection")


def has_received_migration(fleet: Fleet) -> bool:
    fleet.run_command("sync", "a", expected_code=None)
    return fleet.get_status("a")["latest_schema_version"] == 2


run_scenario(open_beside_transaction)
