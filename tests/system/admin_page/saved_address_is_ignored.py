#!/usr/bin/env python3
"""Z6: the page's address keeps the filters (operations.md).

Trigger: the address is opened in a tab that already shows the page.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_true, run_scenario
from support.admin_page import AdminServer, start_browser
from support.sync_processes import JOB_SQL
from support.depot_links import poll_until


def open_saved_address(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SQL)
    fleet.add_devices("a")
    server = AdminServer(fleet)
    with start_browser(fleet) as browser:
        if not is_control:
            browser.load_page(server)
        browser.open_address(server, "filter=pinned")
        script = "document.getElementById('device-filter')?.value"
        check_true(poll_until(lambda: browser.evaluate_script(script) == "pinned", 10), "the filter is not 'pinned'")


run_scenario(open_saved_address)
