#!/usr/bin/env python3
"""A8: a client with a busy timeout of 30 s keeps saving while `sync` sends a bulk import of ROW_COUNT prices.

Trigger: the import is an upsert. The control writes the same values with an UPDATE.
"""

import os
import sqlite3
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_true, run_scenario
from support.large_data import format_series

ROW_COUNT = int(os.getenv("ROW_COUNT", 600_000))
SCHEMA_SQL = f"""
CREATE TABLE part(id INTEGER PRIMARY KEY, price INTEGER);
{format_series(ROW_COUNT)} INSERT INTO part SELECT i, 0 FROM series;
CREATE TABLE job(id INTEGER PRIMARY KEY, note TEXT);
"""
UPSERT_SQL = (
    f"{format_series(ROW_COUNT)} INSERT INTO part SELECT i, i FROM series WHERE true"
    " ON CONFLICT(id) DO UPDATE SET price = excluded.price"
)


def save_during_push(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("ana")
    fleet.execute_sql("ana", "UPDATE part SET price = id" if is_control else UPSERT_SQL)
    start_time, failure_count, max_wait_s = time.monotonic(), 0, 0.0
    with ThreadPoolExecutor(1) as executor, fleet.open_database("ana") as connection:
        connection.execute("PRAGMA busy_timeout = 30000")
        sync = executor.submit(fleet.run_command, "sync", "ana")
        while not sync.done():
            save_time = time.monotonic()
            try:
                connection.execute("INSERT INTO job(note) VALUES ('saved')")
            except sqlite3.OperationalError:
                failure_count += 1
            max_wait_s = max(max_wait_s, time.monotonic() - save_time)
            time.sleep(0.3)
    summary = (
        f"sync_s={time.monotonic() - start_time:.1f} {failure_count=} {max_wait_s=:.1f}: {sync.result().stdout.strip()}"
    )
    print(summary)
    check_true(failure_count == 0, f"a save failed with 'database is locked': {summary}")


run_scenario(save_during_push)
