#!/usr/bin/env python3
"""Z6: the version table counts a site that is pinned below the fleet's version.

Trigger: that site is a depot. In the control it is a device.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario, wait_until
from support.admin_page import AdminServer
from support.sync_processes import JOB_SQL


def count_pinned_site(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SQL)
    server = AdminServer(fleet)
    fleet.join_site("north", "device" if is_control else "depot")
    fleet.run_command("pin", "north", 1)
    fleet.publish_migration("ALTER TABLE job ADD note TEXT")
    fleet.sync_device("north")
    wait_until(lambda: any(site["pinned_version"] == 1 for site in server.fetch_report()["sites"]), "the pin shows")
    check_equal([row["schema_version"] for row in server.fetch_report()["versions"]].count(1), 1, "rows of version 1")


run_scenario(count_pinned_site)
