#!/usr/bin/env python3
"""P4, OPS-14: after a write fails on a full disk, an open query must return its other rows or throw.

RLIMIT_FSIZE stands in for the full disk. The control sets no limit.
"""

import resource
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.java_clients import start_application
from fleet import Fleet, check_true, run_scenario


def read_after_failed_write(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(
        """CREATE TABLE photo(id INTEGER PRIMARY KEY, state INT, content BLOB);
        WITH RECURSIVE series(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM series WHERE i < 100)
        INSERT INTO photo SELECT i, 0, zeroblob(100000) FROM series"""
    )
    fleet.add_devices("a")
    with start_application(fleet, "a") as call_application:
        call_application("connect", "c", "")
        call_application("openQuery", "c", "SELECT * FROM photo")
        fleet.execute_sql("a", "UPDATE photo SET state = 1 WHERE id = 2")  # Any merge makes the snapshot stale too.
        if not is_control:
            resource.prlimit(call_application.process_id, resource.RLIMIT_FSIZE, (500_000, -1))
        call_application("execute", "c", "UPDATE photo SET state = 1 WHERE id = 1")
        reply = call_application("countUnreadRows")
        check_true(reply == "99" or reply.startswith("ERROR"), f"next() returned false after {reply} of 99 unread rows")


run_scenario(read_after_failed_write)
