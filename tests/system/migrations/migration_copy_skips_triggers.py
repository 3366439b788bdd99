#!/usr/bin/env python3
"""SCHEMA-5, MERGE-6: a migration that copies one column into another fires local triggers, also above 20 MB.

The full-text index is that of docs/schema.md. The control's table is small.
"""

import sqlite3
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario
from support.page_writer import SEARCH_SQL, format_series

ROW_COUNT = 3000


def copy_indexed_column(fleet: Fleet, is_control: bool) -> None:
    photo_byte_count = 10 if is_control else 10000
    fleet.start_headquarters(
        f"""
        CREATE TABLE job(id INTEGER PRIMARY KEY, notes TEXT, description TEXT, photo BLOB);
        {format_series(ROW_COUNT)}
        INSERT INTO job SELECT i, NULL, 'replace the leaking pump', zeroblob({photo_byte_count}) FROM series;"""
    )
    fleet.add_devices("a")
    fleet.execute_sql("a", SEARCH_SQL)
    fleet.publish_migration("UPDATE job SET notes = description;")
    fleet.sync_all()
    [(match_count,)] = fleet.query_rows("a", "SELECT count(*) FROM local_search('pump')")
    try:
        fleet.execute_sql("a", "UPDATE job SET notes = 'done' WHERE id = 1")
        update_result = "saved"
    except sqlite3.DatabaseError as error:
        update_result = str(error)
    check_equal((match_count, update_result), (ROW_COUNT, "saved"), "matches of 'pump' and the next UPDATE")


run_scenario(copy_indexed_column)
