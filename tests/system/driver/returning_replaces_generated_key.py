#!/usr/bin/env python3
"""CLIENT-3: getGeneratedKeys() must return the requested key although the INSERT has a RETURNING clause. The control has none."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.java_clients import start_application
from fleet import Fleet, check_equal, run_scenario


def read_generated_key(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(
        "CREATE TABLE job(id INTEGER PRIMARY KEY, price INT); INSERT INTO job VALUES (1, 5), (2, 5)"
    )
    fleet.add_devices("a")
    with start_application(fleet, "a") as call_application:
        call_application("connect", "c", "")
        sql = "INSERT INTO job(price) VALUES (2)" + ("" if is_control else " RETURNING price")
        key = call_application("getGeneratedKey", "c", sql, "id")
        check_equal(key, str(fleet.query_rows("a", "SELECT id FROM job WHERE price = 2")[0][0]), "the generated key")


run_scenario(read_generated_key)
