#!/usr/bin/env python3
"""CLIENT-5: the first write of a transaction must wait for the write lock until busyTimeout.

Trigger: the transaction begins with SAVEPOINT or BEGIN DEFERRED, and its first statement is an INSERT while another
client holds the write lock for two seconds. The control's first statement is an UPDATE.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.java_clients import start_application
from fleet import Fleet, check_equal, run_scenario


def write_in_deferred_transaction(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE job(id INTEGER PRIMARY KEY, price INT); INSERT INTO job VALUES (1, 5)")
    fleet.add_devices("a")
    write_sql = "UPDATE job SET price = price + 1" if is_control else "INSERT INTO job(price) VALUES (7)"
    replies = []
    with start_application(fleet, "a") as call_application, ThreadPoolExecutor(1) as executor:
        call_application("connect", "c", "?busyTimeout=60000")
        for begin_sql in ("SAVEPOINT s", "BEGIN DEFERRED"):
            call_application("execute", "c", begin_sql)
            with fleet.open_database("a") as lock_holder:
                lock_holder.execute("BEGIN IMMEDIATE")
                reply = executor.submit(call_application, "execute", "c", write_sql)
                time.sleep(2)
                lock_holder.execute("COMMIT")
            replies.append(reply.result()[:100])
            call_application("execute", "c", "COMMIT")
    check_equal(replies, ["1", "1"], "update counts after SAVEPOINT and BEGIN DEFERRED")


run_scenario(write_in_deferred_transaction)
