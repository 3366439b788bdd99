#!/usr/bin/env python3
"""Z6: the sync times include a round that did not complete.

Trigger: the laptop's only round is killed during its push.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_true, run_scenario, wait_until
from support.admin_page import AdminServer
from support.sync_processes import JOB_SQL, Proxy, start_command
from support.depot_links import poll_until


def list_interrupted_round(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SQL)
    fleet.add_devices("a")
    server = AdminServer(fleet)
    fleet.execute_sql("a", "UPDATE job SET state = hex(randomblob(500000))")
    if is_control:
        fleet.sync_device("a")
    else:
        proxy = Proxy(fleet.addresses["hq"], upload_rate=20_000)
        start_command(fleet, "push", "sync", "a", "--depot", proxy.address)
        wait_until(lambda: proxy.byte_counts["upload"] > 100_000, "the push has started")
        fleet.kill_server("push")
    check_true(poll_until(lambda: server.fetch_report()["sync_times"]["count"] == 1, 10), "no round is listed")


run_scenario(list_interrupted_round)
