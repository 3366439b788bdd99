#!/usr/bin/env python3
"""C3: in a plain client, an upsert with OR REPLACE updates the row as SQLite does, or fails.

Trigger: the matched row is a merged duplicate whose other row was just deleted. The control syncs after that DELETE.
"""

import contextlib
import sqlite3
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario


def upsert_merged_duplicate(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE meter(id INTEGER PRIMARY KEY, serial TEXT UNIQUE, note, reading);")
    fleet.add_devices("a", "b")
    fleet.execute_sql("a", "INSERT INTO meter VALUES (1, 'S', NULL, 100)")
    fleet.execute_sql("b", "INSERT INTO meter VALUES (2, 'S', NULL, 200)")
    fleet.sync_all()
    fleet.execute_sql("a", "DELETE FROM meter WHERE id = 1")
    if is_control:
        fleet.sync_all()
    with contextlib.suppress(sqlite3.IntegrityError):
        fleet.execute_sql("a", "REPLACE INTO meter VALUES (3, 'S', 'x', NULL) ON CONFLICT DO UPDATE SET note = 'x'")
    check_equal(fleet.query_rows("a", "SELECT id, reading FROM meter"), [(2, 200)], "meters")


run_scenario(upsert_merged_duplicate)
