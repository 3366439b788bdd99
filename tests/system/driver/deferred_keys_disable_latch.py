#!/usr/bin/env python3
"""CLIENT-12, B1: a refused duplicate changes no row, also under PRAGMA defer_foreign_keys."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.java_clients import start_application
from fleet import Fleet, run_scenario


def insert_duplicate(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(
        "CREATE TABLE part(id INTEGER PRIMARY KEY, serial TEXT UNIQUE, quantity INT); INSERT INTO part VALUES (1, 'S', 1)"
    )
    fleet.add_devices("a", "b")
    with start_application(fleet, "a") as call_application:
        call_application("connect", "c", "")
        for sql in (
            "CREATE TEMP TRIGGER limit_quantity AFTER UPDATE ON part WHEN NEW.quantity > 999"
            " BEGIN SELECT RAISE(FAIL, 'quantity exceeds 999'); END",
            "BEGIN",
            f"PRAGMA defer_foreign_keys = {not is_control}",
            "INSERT INTO part VALUES (2, 'S', 1)",
            "SELECT * FROM part",
            "PRAGMA defer_foreign_keys = OFF",
            "COMMIT",
            "PRAGMA foreign_key_check",
        ):
            call_application("execute", "c", sql)
    for site in fleet.devices * 2:
        print(site, "sync exit code", fleet.run_command("sync", site, expected_code=None).returncode)
    print(fleet.query_rows("b", "SELECT * FROM part"), fleet.query_rows("b", "PRAGMA integrity_check"))
    fleet.check_all_devices("SELECT * FROM part", [(1, "S", 1)])


run_scenario(insert_duplicate)
