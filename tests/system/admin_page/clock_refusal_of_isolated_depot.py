#!/usr/bin/env python3
"""CLOCK-1, STATUS-7: a depot that rebooted while its peers were down must list a laptop that it refused for its clock."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.admin_page import AdminServer
from fleet import Fleet, check_true, run_scenario, wait_until
from support.clocks import HOUR_S, JOB_SCHEMA_SQL, MachineClocks, run_sync, stop_server
from support.depot_links import poll_until


def refuse_clock_after_reboot(fleet: Fleet, is_control: bool) -> None:
    clocks = MachineClocks(fleet)
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    fleet.add_depot("north")
    fleet.add_devices("a")
    fleet.sync_device("a", "north")
    stop_server(fleet, "north")
    stop_server(fleet, "hq")
    if not is_control:
        clocks.reboot_machine("north")  # The trigger.
    server = AdminServer(fleet, "north")
    clocks.set_clock_error("a", 2 * HOUR_S)
    run_sync(fleet, "a", "north", expected_code=3)
    fleet.start_server("hq")
    wait_until(lambda: any(depot["is_connected"] for depot in server.fetch_report()["depots"]), "north reaches hq")
    check_true(
        poll_until(lambda: any(site["is_clock_refused"] for site in server.fetch_report()["sites"]), timeout_s=15),
        f"no site has is_clock_refused=true; fleet_problems={server.fetch_report()['fleet_problems']}",
    )


run_scenario(refuse_clock_after_reboot)
