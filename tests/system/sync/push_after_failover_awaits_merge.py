#!/usr/bin/env python3
"""D2: a laptop whose depot fails must push to the next one without waiting for the merge of what it has received.

The laptop uploads a photo through a slow proxy, and meanwhile merges a backlog that a local trigger makes long.
Trigger: the proxy then fails. In the control it ends its rate limit.
"""

import sqlite3
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario, wait_until
from support.depot_links import Proxy, RateLimit
from support.large_data import PHOTO_TABLE_SQL
from support.row_history import READING_SCHEMA_SQL, SLOW_TRIGGER_SQL
from support.sync_processes import start_command


def is_write_locked(fleet: Fleet, site: str) -> bool:
    with fleet.open_database(site) as connection:
        connection.execute("PRAGMA busy_timeout = 2000")
        try:
            connection.executescript("BEGIN IMMEDIATE; COMMIT")
            return False
        except sqlite3.OperationalError:
            return True


def push_after_failover(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(PHOTO_TABLE_SQL + READING_SCHEMA_SQL)
    fleet.add_devices("a", "b")
    fleet.execute_sql("a", SLOW_TRIGGER_SQL + "INSERT INTO photo VALUES (1, randomblob(500000))")
    fleet.execute_sql("b", "UPDATE reading SET amount = 100")
    fleet.sync_device("b")
    proxy = Proxy(fleet.addresses["hq"], upload=RateLimit(10_000))
    start_command(fleet, "sync", "sync", "a", "--watch", "--depot", proxy.address, "--depot", fleet.addresses["hq"])
    wait_until(lambda: is_write_locked(fleet, "a"), "site=a merges")
    if is_control:
        proxy.upload.bytes_per_second = None
    else:
        proxy.is_accepting = False
        proxy.close_connections()
    wait_until(lambda: fleet.query_rows("hq", "SELECT id FROM photo") == [(1,)], "site=a pushes", 120)
    check_equal(fleet.query_rows("a", "SELECT max(amount) FROM reading"), [(1,)], "the backlog at the time of the push")


run_scenario(push_after_failover)
