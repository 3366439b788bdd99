#!/usr/bin/env python3
"""P9, B1: a late write that a data fix replaces is listed, also if the file then converts the column."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_true, run_scenario

SCHEMA = """
CREATE TABLE part(id INTEGER PRIMARY KEY, name TEXT NOT NULL, price INTEGER);
INSERT INTO part VALUES (1, 'pipe', 10), (2, 'valve', 20), (3, 'washer', 1);
"""
FIX_SQL = "UPDATE part SET price = NULL WHERE price > 100;"
CONVERSION_SQL = "UPDATE part SET price = price * 100;"


def replace_late_write(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA)
    fleet.add_devices("a")
    fleet.publish_migration(FIX_SQL + ("" if is_control else CONVERSION_SQL))
    fleet.execute_sql("a", "UPDATE part SET price = 150 WHERE id = 1")
    fleet.sync_all()
    for site in "hq", "a":
        rows = fleet.query_rows(site, "SELECT price FROM part WHERE id = 1")
        status = fleet.get_status(site)
        listed_count = status["dropped_value_count"] + status["conflict_count"] + status["quarantined_edit_count"]
        check_true(rows == [(15000,)] or listed_count > 0, f"{site}: price={rows} and listed_count={listed_count}")


run_scenario(replace_late_write)
