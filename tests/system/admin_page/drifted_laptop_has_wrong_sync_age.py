#!/usr/bin/env python3
"""Z6: the page does not count a laptop that has just connected as "Not synced in 24 h".

Trigger: the laptop has schema drift in its first sync.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_true, run_scenario
from support.admin_page import AdminServer
from support.sync_processes import JOB_SQL, try_sync
from support.depot_links import poll_until


def sync_with_drift(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SQL)
    fleet.add_devices("a")
    server = AdminServer(fleet)
    if not is_control:
        fleet.execute_sql("a", "ALTER TABLE job ADD note TEXT")
    try_sync(fleet, "a")
    check_true(poll_until(lambda: server.fetch_report()["stale_device_count"] == 0, 10), "the laptop counts as stale")


run_scenario(sync_with_drift)
