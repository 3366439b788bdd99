#!/usr/bin/env python3
"""C3, A5: an upsert with a UNIQUE target waits for the write lock, also on a connection that has a TEMP table.

Another client holds the lock right after a complete checkpoint. The control creates no TEMP table.
"""

import sys
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario
from support.java_clients import start_application

UPSERT_SQL = "INSERT INTO part(serial, stock) VALUES ('S1', 1) ON CONFLICT(serial) DO UPDATE SET stock = stock + 1"
LOCK_DURATION_S = 3


def upsert_beside_writer(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE part(id INTEGER PRIMARY KEY, serial TEXT UNIQUE, stock INT)")
    fleet.add_devices("a")
    with start_application(fleet, "a") as call_application, fleet.open_database("a") as writer:
        call_application("connect", "main", "")
        if not is_control:
            call_application("execute", "main", "CREATE TEMP TABLE selection(id)")
        check_equal(call_application("execute", "main", UPSERT_SQL), "1", "update count without another writer")
        writer.execute("PRAGMA wal_checkpoint(FULL)")
        writer.execute("BEGIN IMMEDIATE")
        with ThreadPoolExecutor(1) as executor:
            upsert = executor.submit(call_application, "execute", "main", UPSERT_SQL)
            wait([upsert], timeout=LOCK_DURATION_S)
            writer.execute("COMMIT")
            check_equal(upsert.result(), "1", "update count after the other writer")


run_scenario(upsert_beside_writer)
