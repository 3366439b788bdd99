#!/usr/bin/env python3
"""CLIENT-12, B1: OR REPLACE on a UNIQUE column of a table named old must delete only the duplicate."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, SetupError, run_scenario


def replace_duplicate(fleet: Fleet, is_control: bool) -> None:
    table_name = "previous" if is_control else "old"
    try:
        fleet.start_headquarters(
            f"""
            CREATE TABLE {table_name}(id INTEGER PRIMARY KEY, serial TEXT UNIQUE);
            INSERT INTO {table_name} VALUES (1, 'S-1'), (2, 'S-2'), (3, 'S-3');"""
        )
    except SetupError as error:
        if "is refused" in str(error):
            return
        raise
    fleet.add_devices("a", "b")
    fleet.execute_sql("a", f"INSERT OR REPLACE INTO {table_name} VALUES (4, 'S-1')")
    fleet.sync_all()
    fleet.check_all_devices(f"SELECT * FROM {table_name} ORDER BY id", [(2, "S-2"), (3, "S-3"), (4, "S-1")])


run_scenario(replace_duplicate)
