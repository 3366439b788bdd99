#!/usr/bin/env python3
"""Z6: the pages of the device table list each device once.

Trigger: two devices of the first page sync before "Next" is pressed.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario, wait_until
from support.admin_page import AdminServer, start_browser
from support.sync_processes import JOB_SQL

DEVICE_COUNT = 52
FIRST_CELLS_SCRIPT = "[...document.querySelectorAll('#devices tbody tr')].map(row => row.cells[0].textContent)"


def read_two_pages(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SQL)
    names = {f"laptop-{index}" for index in range(DEVICE_COUNT)}
    csv_file = fleet.root / "laptops.csv"
    csv_file.write_text("\n".join(["name", *sorted(names)]))
    fleet.run_command("enroll", "hq", "--csv", csv_file, "--depot", fleet.addresses["hq"], "--output", fleet.root)
    server = AdminServer(fleet)
    with start_browser(fleet) as browser:
        # Without periodic refreshes, the first page still has first_names when "Next" is pressed.
        browser.call_method("Page.enable")
        browser.call_method("Page.addScriptToEvaluateOnNewDocument", source="window.setTimeout = () => 0")
        browser.load_page(server)
        first_names = browser.evaluate_script(FIRST_CELLS_SCRIPT)
        if not is_control:
            for name in first_names[:2]:
                fleet.run_command("join", name, "--credentials", fleet.root / f"{name}.credentials")
                fleet.sync_device(name)
        browser.evaluate_script("document.getElementById('next-page').click()")
        wait_until(lambda: len(browser.evaluate_script(FIRST_CELLS_SCRIPT)) < len(first_names), "the second page shows")
        second_names = browser.evaluate_script(FIRST_CELLS_SCRIPT)
    check_equal(sorted(names - {*first_names, *second_names}), [], "devices on neither page")


run_scenario(read_two_pages)
