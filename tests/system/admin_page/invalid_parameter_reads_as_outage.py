#!/usr/bin/env python3
"""Z6: the page does not report a depot that answers as unreachable.

Trigger: the page's address has an unknown sort field.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_true, run_scenario, wait_until
from support.admin_page import AdminServer, start_browser
from support.sync_processes import JOB_SQL


def open_sorted_page(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SQL)
    server = AdminServer(fleet)
    with start_browser(fleet) as browser:
        browser.open_address(server, "sort=schema_version" if is_control else "sort=version")
        wait_until(lambda: browser.evaluate_script("document.getElementById('readiness')?.textContent"), "a state")
        alert_text = browser.evaluate_script("document.getElementById('alert').textContent")
    check_true("does not answer" not in alert_text, f"the page says {alert_text!r}")


run_scenario(open_sorted_page)
