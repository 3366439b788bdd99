#!/usr/bin/env python3
"""OPS-6, P6: after sync has fetched a missing data.db again, a new connection's result must match what it committed.

The control deletes nothing.
"""

import os
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.java_clients import start_application
from fleet import Fleet, check_equal, run_scenario, wait_until


def save_after_refetch(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(
        "CREATE TABLE job(id INTEGER PRIMARY KEY, price INT); INSERT INTO job VALUES (1, 5), (2, 5)"
    )
    fleet.add_devices("a")
    with start_application(fleet, "a") as call_application:
        call_application("open")
        call_application("startSync")
        time.sleep(4)
        if not is_control:
            for suffix in ("", "-wal", "-shm"):
                os.remove(fleet.root / f"a/data.db{suffix}")
        wait_until((fleet.root / "a/data.db").exists, "data.db is fetched again")
        time.sleep(4)
        call_application("connect", "c", "?busyTimeout=3000")
        replies = [call_application("execute", "c", "INSERT INTO job(price) VALUES (500)") for _ in range(3)]
    fleet.add_devices("b")
    fleet.sync_all()
    success_count = sum(not reply.startswith("ERROR") for reply in replies)
    fleet.check_all_devices("SELECT count(*) FROM job WHERE price = 500", [(success_count,)])
    check_equal(success_count, 3, "successful writes")


run_scenario(save_after_refetch)
