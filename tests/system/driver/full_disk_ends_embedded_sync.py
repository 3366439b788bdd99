#!/usr/bin/env python3
"""CLIENT-8, P7: embedded sync must resume after a passing full disk.

RLIMIT_FSIZE stands in for the full disk. The control sets no limit.
"""

import resource
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.java_clients import start_application
from fleet import Fleet, check_true, run_scenario


def sync_after_full_disk(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(
        "CREATE TABLE job(id INTEGER PRIMARY KEY, price INT); INSERT INTO job VALUES (1, 5), (2, 5)"
    )
    fleet.add_devices("a")
    with start_application(fleet, "a") as call_application:
        call_application("open")
        call_application("connect", "c", "")
        call_application("execute", "c", "UPDATE job SET price = zeroblob(10000)")  # Large enough to be compressed.
        if not is_control:
            resource.prlimit(call_application.process_id, resource.RLIMIT_FSIZE, (500_000, -1))
        call_application("startSync")
        time.sleep(5)
        resource.prlimit(call_application.process_id, resource.RLIMIT_FSIZE, (-1, -1))
        call_application("stopSync")
        replies = [call_application("syncOnce") for _ in range(3)]
        check_true(not replies[-1].startswith("ERROR"), f"third syncOnce() after the limit was removed: {replies[-1]}")


run_scenario(sync_after_full_disk)
