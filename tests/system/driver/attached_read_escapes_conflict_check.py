#!/usr/bin/env python3
"""A4: after the lock was released, a transaction's first write must fail with 40001 if the results of its queries changed.

Two clients each take the next receipt number from a counter, and store it in a replicated table.
Trigger: the counter is in an attached database in WAL mode. The control keeps it in a local table of data.db.
"""

import contextlib
import sqlite3
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_true, run_scenario
from support.java_clients import start_application


def increment_counter_twice(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE receipt(id INTEGER PRIMARY KEY, number INTEGER);")
    fleet.add_devices("a")
    counter_path = fleet.root / ("a/data.db" if is_control else "counters.db")
    with contextlib.closing(sqlite3.connect(counter_path, timeout=60, isolation_level=None)) as other_client:
        other_client.executescript(
            "PRAGMA journal_mode = WAL; CREATE TABLE local_counter(value); INSERT INTO local_counter VALUES (1)"
        )
        with start_application(fleet, "a") as call_application:
            call_application("connect", "c", "")
            if not is_control:
                call_application("execute", "c", f"ATTACH '{counter_path}' AS counters")
            call_application("execute", "c", "BEGIN")
            call_application("execute", "c", "SELECT value FROM local_counter")
            fleet.execute_sql("a", "BEGIN IMMEDIATE; COMMIT")  # Waits until the driver has released the lock.
            other_client.execute("UPDATE local_counter SET value = 2")
            reply = call_application("execute", "c", "UPDATE local_counter SET value = 2")
            if not reply.startswith("ERROR"):
                call_application("execute", "c", "INSERT INTO receipt(number) VALUES (1)")
                call_application("execute", "c", "COMMIT")
    check_true(
        "SQLTransactionRollbackException" in reply, f"both clients took number 1; the stale write returned {reply}"
    )


run_scenario(increment_counter_twice)
