#!/usr/bin/env python3
"""Z6: a health check fails while a pinned laptop holds the edits of a later schema version.

Trigger: the laptop is pinned below that version. In the control it is not pinned.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario
from support.admin_page import AdminServer
from support.sync_processes import JOB_SQL


def list_failed_checks(server: AdminServer) -> list[tuple[str, list[str]]]:
    return [(check["check"], check["subjects"]) for check in server.fetch_report()["fleet_problems"]]


def hold_edits(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SQL)
    fleet.add_devices("ana", "ben")
    server = AdminServer(fleet)
    if not is_control:
        fleet.run_command("pin", "ana", 1)
    fleet.publish_migration("ALTER TABLE job ADD priority INTEGER;")
    fleet.sync_all()
    check_equal(list_failed_checks(server), [], "the failed checks before any edit")
    fleet.execute_sql("ben", "INSERT INTO job VALUES (3, 'new', 30, 1)")
    fleet.sync_all()
    check_equal(list_failed_checks(server), [] if is_control else [("pinned_devices", ["ana"])], "the failed checks")
    fleet.run_command("unpin", "ana")
    fleet.sync_all()
    check_equal(list_failed_checks(server), [], "the failed checks after unpin")


run_scenario(hold_edits)
