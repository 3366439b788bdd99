#!/usr/bin/env python3
"""P1, OPS-11: a column's type is changed and changed back. `repair` restores the values instead of sending them."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.sync_processes import try_sync
from fleet import Fleet, run_scenario


def repair_converted_column(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(
        "CREATE TABLE site(id INTEGER PRIMARY KEY, postal_code TEXT); INSERT INTO site VALUES (1, '01067');"
    )
    fleet.add_devices("a", "b")
    for type_name in ["INTEGER"] if is_control else ["INTEGER", "TEXT"]:  # The trigger: the user undoes the change.
        fleet.execute_sql(
            "a",
            f"""PRAGMA legacy_alter_table = ON;
            CREATE TABLE new_site(id INTEGER PRIMARY KEY, postal_code {type_name});
            INSERT INTO new_site SELECT * FROM site; DROP TABLE site; ALTER TABLE new_site RENAME TO site""",
        )
    print(fleet.run_command("repair", "a").stdout)
    for site in "a", "b":
        try_sync(fleet, site)
    fleet.check_all_devices("SELECT postal_code FROM site", [("01067",)])


run_scenario(repair_converted_column)
