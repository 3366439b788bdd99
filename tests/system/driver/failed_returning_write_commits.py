#!/usr/bin/env python3
"""OPS-14, P6: after one passing full disk, an INSERT ... RETURNING that throws must not be committed.

RLIMIT_FSIZE stands in for the full disk. The control sets no limit.
"""

import resource
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.java_clients import start_application
from fleet import Fleet, check_equal, run_scenario


def retry_returning_insert(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(
        "CREATE TABLE job(id INTEGER PRIMARY KEY, price INT); INSERT INTO job VALUES (1, 5), (2, 5)"
    )
    fleet.add_devices("a")
    with start_application(fleet, "a") as call_application:
        insert_sql = "INSERT INTO job(price) VALUES (%d) RETURNING id"
        call_application("connect", "c", "")
        call_application("execute", "c", insert_sql % 1)
        call_application("openQuery", "c", "SELECT id, zeroblob(5000000) FROM job")
        fleet.execute_sql(
            "a", "UPDATE job SET price = 6 WHERE id = 1"
        )  # Any merge makes the query's snapshot stale too.
        if not is_control:
            resource.prlimit(call_application.process_id, resource.RLIMIT_FSIZE, (500_000, -1))
        call_application("execute", "c", "UPDATE job SET price = 7 WHERE id = 2")
        resource.prlimit(call_application.process_id, resource.RLIMIT_FSIZE, (-1, -1))
        replies = [call_application("execute", "c", insert_sql % 500) for _ in range(3)]
    fleet.add_devices("b")
    fleet.sync_all()
    success_count = sum(not reply.startswith("ERROR") for reply in replies)
    fleet.check_all_devices("SELECT count(*) FROM job WHERE price = 500", [(success_count,)])
    check_equal(success_count, 3, "successful inserts after the limit was removed")


run_scenario(retry_returning_insert)
