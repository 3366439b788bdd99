#!/usr/bin/env python3
"""Z6: the page lists a depot that does not serve.

Trigger: the depot has joined, and its `serve` never starts. In the control it serves and is then killed.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_true, run_scenario, wait_until
from support.admin_page import AdminServer
from support.sync_processes import JOB_SQL
from support.depot_links import poll_until


def list_absent_depot(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SQL)
    server = AdminServer(fleet)
    if is_control:
        fleet.add_depot("north")
        wait_until(lambda: any(depot["is_connected"] for depot in server.fetch_report()["depots"]), "north connects")
        fleet.kill_server("north")
    else:
        fleet.join_site("north", "depot")
    check_true(
        poll_until(lambda: "north" in str(server.fetch_report()["fleet_problems"]), 120 if is_control else 30),
        "no problem names the depot north",
    )


run_scenario(list_absent_depot)
