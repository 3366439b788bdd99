#!/usr/bin/env python3
"""CLIENT-5, P6: with setReadOnly(true) "queries share one snapshot", also in a READ_COMMITTED pool. The control is SERIALIZABLE."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.java_clients import start_application
from fleet import Fleet, check_equal, run_scenario


def read_during_transfer(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(
        "CREATE TABLE job(id INTEGER PRIMARY KEY, price INT); INSERT INTO job VALUES (1, 5), (2, 5)"
    )
    fleet.add_devices("a")
    with start_application(fleet, "a") as call_application:
        call_application("connect", "c", "")
        call_application("beginReadOnly", "c", 8 if is_control else 2)
        first_price = call_application("execute", "c", "SELECT price FROM job WHERE id = 1")
        fleet.execute_sql("a", "UPDATE job SET price = price + iif(id = 1, -5, 5)")
        second_price = call_application("execute", "c", "SELECT price FROM job WHERE id = 2")
        check_equal([first_price, second_price], ["[[5]]", "[[5]]"], "two queries of one read-only transaction")


run_scenario(read_during_transfer)
