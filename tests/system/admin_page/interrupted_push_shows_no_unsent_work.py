#!/usr/bin/env python3
"""Z6: the filter "May have unsent work" finds a laptop whose round was interrupted (operations.md, "Sync times").

Trigger: its `sync` is killed during the push. The control lets the push end, and expects no laptop.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_true, run_scenario, wait_until
from support.admin_page import AdminServer
from support.sync_processes import JOB_SQL, Proxy, format_series, start_command
from support.depot_links import poll_until


def interrupt_push(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SQL)
    fleet.add_devices("a")
    server = AdminServer(fleet)
    fleet.sync_device("a")
    fleet.execute_sql("a", f"{format_series(3000)} INSERT INTO job(state) SELECT hex(randomblob(300)) FROM series")
    if is_control:
        fleet.sync_device("a")
    else:
        proxy = Proxy(fleet.addresses["hq"], upload_rate=20_000)
        start_command(fleet, "push", "sync", "a", "--depot", proxy.address)
        wait_until(lambda: proxy.byte_counts["upload"] > 100_000, "the push has started")
        fleet.kill_server("push")
    expected_count = 0 if is_control else 1
    check_true(
        poll_until(lambda: server.fetch_report()["device_pages"]["unsent"]["count"] == expected_count, 10),
        f"the filter does not have {expected_count=} devices",
    )


run_scenario(interrupt_push)
