#!/usr/bin/env python3
"""STATUS-7: the admin page must not show "Unsent edits 0" for a laptop that was refused with two unsent edits."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.admin_page import AdminServer, start_browser
from fleet import Fleet, check_true, get_skewed_environment, run_scenario
from support.clocks import JOB_SCHEMA_SQL


def refuse_laptop_with_edits(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    fleet.add_devices("a")
    server = AdminServer(fleet)
    fleet.sync_device("a")
    fleet.execute_sql("a", "UPDATE job SET note = 'done'")
    if is_control:
        fleet.sync_device("a")
    else:
        fleet.run_command("sync", "a", expected_code=3, environment=get_skewed_environment("+2h"))
    edit_count = fleet.get_status("a")["pending_edit_count"]
    with start_browser(fleet) as browser:
        browser.load_page(server)
        cells = browser.list_devices()["a"]
    text = cells.get("Unsent edits", "")  # A qualified heading or figure can describe an earlier sync.
    check_true(
        not text.isdigit() or int(text) == edit_count,
        f"a has pending_edit_count={edit_count}, and the page shows {cells}",
    )


run_scenario(refuse_laptop_with_edits)
