#!/usr/bin/env python3
"""STATUS-7: the admin page of a depot whose clock is four minutes slow must show a three-minute-old sync as such."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.admin_page import AdminServer, start_browser
from fleet import Fleet, check_true, run_scenario, wait_until
from support.clocks import JOB_SCHEMA_SQL, MINUTE_S, MachineClocks


def read_sync_age(fleet: Fleet, is_control: bool) -> None:
    clocks = MachineClocks(fleet)
    clocks.set_clock_error("south", 0 if is_control else -4 * MINUTE_S)
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    for depot in "north", "south":
        fleet.add_depot(depot)
    server = AdminServer(fleet, "south")
    fleet.add_devices("a")
    wait_until(
        lambda: sum(depot["is_connected"] for depot in server.fetch_report()["depots"]) >= 2, "south reaches both peers"
    )
    fleet.sync_device("a", "south")
    with start_browser(fleet) as browser:
        clocks.advance_time(3 * MINUTE_S)
        browser.load_page(server)
        age = browser.list_devices()["a"]["Last sync"]
    check_true(
        age.endswith(" min ago") and 2.9 <= float(age.split()[0]) < 6, f"a sync of 3 minutes ago has age={age!r}"
    )


run_scenario(read_sync_age)
