#!/usr/bin/env python3
"""P1, P7, SYNC-3: a pull over a steady 32 kbit/s link makes progress, however long the whole backlog takes.

The backlog has 20 MB, so the script checks only that the laptop stores a first part of it within 160 s.
Left running, `sync` exits with 4 after three such connections. The control has 64 kbit/s.
"""

import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_true, run_scenario
from support.depot_links import Proxy, RateLimit, poll_until, query_log_total


def pull_over_slow_link(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(
        """CREATE TABLE photo(id INTEGER PRIMARY KEY, content BLOB);
                                INSERT INTO photo VALUES (1, randomblob(20000000));"""
    )
    fleet.add_devices("a", "b")
    fleet.execute_sql("a", "INSERT INTO photo(content) VALUES (randomblob(1000000));" * 20)
    fleet.sync_device("a")
    proxy = Proxy(fleet.addresses["hq"], download=RateLimit(8_000 if is_control else 4_000))
    sync = subprocess.Popen(
        [fleet.launcher, "sync", fleet.root / "b", "--depot", proxy.address],
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )
    try:
        has_progress = poll_until(lambda: query_log_total(fleet, "b", "head_offset") > 0, 160, interval_s=2)
    finally:
        sync.kill()
        sync.wait()
    check_true(
        has_progress,
        f"the laptop received {proxy.download.byte_count} bytes on "
        f"{proxy.connection_count} connections and stored none",
    )


run_scenario(pull_over_slow_link)
