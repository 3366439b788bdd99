#!/usr/bin/env python3
"""MERGE-6: a local trigger fires for a large merge that commits after the trigger was created.

The application creates its full-text index in a transaction of a few seconds, beside `sync --watch`, and 5,000 edits
arrive meanwhile. In the control, that transaction commits before they arrive.
"""

import sqlite3
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario, wait_until
from support.page_writer import SEARCH_SQL, format_series, start_sync

ROW_COUNT = 5000


def create_index_during_sync(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE job(id INTEGER PRIMARY KEY, notes TEXT);")
    fleet.add_devices("a", "b")

    def wait_for_rows(row_count: int) -> None:
        wait_until(lambda: fleet.query_rows("b", "SELECT count(*) FROM job") == [(row_count,)], "b merges")

    with start_sync(fleet, "b", "--watch"), fleet.open_database("b") as connection:
        fleet.execute_sql("a", "INSERT INTO job VALUES (0, 'first')")
        fleet.sync_device("a")
        wait_for_rows(1)
        fleet.execute_sql("a", f"{format_series(ROW_COUNT)} INSERT INTO job SELECT i, 'replace the pump' FROM series")
        time.sleep(3)
        connection.executescript(f"BEGIN IMMEDIATE; {SEARCH_SQL}" + ("COMMIT" if is_control else ""))
        fleet.sync_device("a")
        time.sleep(2)
        connection.commit()
        wait_for_rows(ROW_COUNT + 1)
    [(match_count,)] = fleet.query_rows("b", "SELECT count(*) FROM local_search('pump')")
    try:
        fleet.execute_sql("b", "UPDATE job SET notes = 'done' WHERE id = 1")
        update_result = "saved"
    except sqlite3.DatabaseError as error:
        update_result = str(error)
    check_equal((match_count, update_result), (ROW_COUNT, "saved"), "matches of 'pump' and the next UPDATE")


run_scenario(create_index_during_sync)
