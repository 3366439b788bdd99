#!/usr/bin/env python3
"""N2, B6: a write through a connection with `schemaVersion=1` is converted or refused, never stored as version 2.

Version 2 converts part.price from euros to cents. The old application stays open while the new one starts, as in a
rolling restart, and then saves 25 euros. Trigger: that order. In the control it saves before the new one starts.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import HEADQUARTERS, Fleet, SetupError, check_equal, run_scenario, wait_until
from support.java_clients import start_application

SCHEMA_SQL = "CREATE TABLE part(id INTEGER PRIMARY KEY, price INTEGER); INSERT INTO part VALUES (1, 10);"
INSERT_SQL = "INSERT INTO part VALUES (2, 25)"
PRICE_QUERY = "SELECT price FROM part ORDER BY id"


def save_in_old_application(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("ana")
    with start_application(fleet, "ana") as call_old, start_application(fleet, "ana") as call_new:
        if call_old("connect", "main", "?schemaVersion=1") != "ok":
            raise SetupError("the application with schemaVersion=1 does not open")
        fleet.publish_migration("UPDATE part SET price = price * 100;")
        fleet.sync_device("ana")
        if is_control:
            reply = call_old("execute", "main", INSERT_SQL)
        call_new("connect", "main", "?schemaVersion=2")
        if not is_control:
            reply = call_old("execute", "main", INSERT_SQL)
    fleet.run_command("unpin", "ana")
    fleet.sync_device("ana")

    expected_rows = [(1000,)] if reply.startswith("ERROR") else [(1000,), (2500,)]
    wait_until(lambda: len(fleet.query_rows(HEADQUARTERS, PRICE_QUERY)) == len(expected_rows), "hq has the rows")
    check_equal(fleet.query_rows(HEADQUARTERS, PRICE_QUERY), expected_rows, "prices in cents at headquarters")


run_scenario(save_in_old_application)
