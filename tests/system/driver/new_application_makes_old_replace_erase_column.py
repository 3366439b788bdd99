#!/usr/bin/env python3
"""N3: a running old application's REPLACE keeps an added column, also after a newer application has opened the site.

The control does not open the newer application.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario, wait_until
from support.java_clients import start_application

SCHEMA_SQL = "CREATE TABLE job(id INTEGER PRIMARY KEY, price INT); INSERT INTO job VALUES (1, 5)"


def replace_in_old_application(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.publish_migration("PRAGMA syncline_compatible_from = 1; ALTER TABLE job ADD note TEXT;")
    fleet.execute_sql("hq", "UPDATE job SET note = 'urgent'")
    fleet.add_devices("a")
    wait_until(lambda: has_note(fleet), "the laptop has the note")
    with start_application(fleet, "a") as call_old, start_application(fleet, "a") as call_new:
        check_equal(call_old("connect", "main", "?schemaVersion=1"), "ok", "opening the old application")
        if not is_control:
            call_new("connect", "main", "?schemaVersion=2")
            call_new("close", "main")
        call_old("execute", "main", "INSERT OR REPLACE INTO job(id, price) VALUES (1, 6)")
    fleet.sync_device("a")
    check_equal(fleet.query_rows("a", "SELECT * FROM job"), [(1, 6, "urgent")], "the row after the sync")


def has_note(fleet: Fleet) -> bool:
    fleet.sync_device("a")
    return fleet.query_rows("a", "SELECT note FROM job") == [("urgent",)]


run_scenario(replace_in_old_application)
