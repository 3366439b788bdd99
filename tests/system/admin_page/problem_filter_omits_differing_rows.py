#!/usr/bin/env python3
"""STATUS-7: the filter "With a problem" must list the laptop that the admin page's banner names for differing rows."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.admin_page import AdminServer, start_browser
from fleet import Fleet, check_equal, run_scenario, wait_until
from support.clocks import JOB_SCHEMA_SQL
from support.row_history import flip_note_bit


def filter_laptop_with_differing_row(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    fleet.add_devices("a")
    server = AdminServer(fleet)
    if not is_control:
        flip_note_bit(fleet, "a", "new")  # The trigger.
    for command in "compare", "sync":
        fleet.run_command(command, "a", expected_code=None)
    wait_until(
        lambda: is_control
        or any(problem["check"] == "damaged_files" for problem in server.fetch_report()["fleet_problems"]),
        "the banner names a",
    )
    with start_browser(fleet) as browser:
        browser.load_page(server)
        check_equal(list(browser.list_devices("problem")), [] if is_control else ["a"], "devices with a problem")


run_scenario(filter_laptop_with_differing_row)
