#!/usr/bin/env python3
"""SCHEMA-2: a reader on a laptop sees all rows of a table throughout a migration that changes its key. There is no fault.

The control's rebuild keeps the key.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario, wait_until
from support.large_data import format_series

ROW_COUNT = 200_000


def read_during_key_change(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(
        f"""CREATE TABLE part(id INTEGER PRIMARY KEY, sku TEXT NOT NULL);
        {format_series(ROW_COUNT)} INSERT INTO part SELECT i, 'sku-' || i FROM series"""
    )
    fleet.add_devices("a")
    fleet.publish_migration(
        f"""CREATE TABLE new_part(id INTEGER NOT NULL, sku TEXT NOT NULL DEFAULT '', PRIMARY KEY ({'id' if is_control else 'sku'}));
        INSERT INTO new_part SELECT id, sku FROM part; DROP TABLE part; ALTER TABLE new_part RENAME TO part;"""
    )
    wait_until(
        lambda: fleet.query_rows("hq", "SELECT schema_version, pending_edit_count FROM syncline_status") == [(2, 0)],
        "hq has sealed its edits",
    )
    row_counts = set()
    with fleet.open_database("a") as connection, ThreadPoolExecutor(1) as executor:
        sync_result = executor.submit(fleet.sync_all)
        while not sync_result.done():
            row_counts.add(connection.execute("SELECT count(*) FROM part").fetchall()[0][0])
            time.sleep(0.01)
        sync_result.result()
    check_equal(sorted(row_counts), [ROW_COUNT], "a: the results of SELECT count(*) FROM part during sync")


run_scenario(read_during_key_change)
