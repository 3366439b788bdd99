#!/usr/bin/env python3
"""SYNC-3, P1: a catch-up on a 32 Mbit/s link resumes in the next `sync` after the link has dropped.

The database has 100 MB and the backlog 120 MB. The link drops after 70 MB of each of four syncs.
The control has the same drops and no rate limit, so the laptop downloads the whole snapshot.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario, wait_until
from support.depot_links import Proxy, RateLimit, count_rows

BYTES_PER_SYNC = 70_000_000
SYNC_COUNT = 4


class DroppingRateLimit(RateLimit):
    """Closes `proxy` once it has carried BYTES_PER_SYNC bytes."""

    proxy: Proxy

    def wait_for_capacity(self, byte_count: int) -> None:
        super().wait_for_capacity(byte_count)
        if self.byte_count > BYTES_PER_SYNC:
            self.proxy.is_accepting = False
            self.proxy.close_connections()


def interrupt_catch_up(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE photo(id INTEGER PRIMARY KEY, content BLOB);")
    fleet.add_devices("a", "b")
    for row_count in (200, 1000):
        fleet.execute_sql(
            "a", "".join(f"REPLACE INTO photo VALUES ({key}, randomblob(100000));" for key in range(1, row_count + 1))
        )
        fleet.sync_device("a")
    wait_until(lambda: count_rows(fleet, "hq", "photo") == 1000, "headquarters merges")

    limit = DroppingRateLimit(None if is_control else 4_000_000)
    limit.proxy = Proxy(fleet.addresses["hq"], download=limit)
    for _ in range(SYNC_COUNT):
        limit.proxy.is_accepting, limit.byte_count = True, 0
        fleet.run_command("sync", "b", "--depot", limit.proxy.address, expected_code=None)
    check_equal(count_rows(fleet, "b", "photo"), 1000, f"rows after {SYNC_COUNT} syncs of {BYTES_PER_SYNC} bytes")


run_scenario(interrupt_catch_up)
