#!/usr/bin/env python3
"""Z6: the page distinguishes a subscribed laptop from one that has all partitions.

Trigger: the laptop's only partition is named `all`.
"""

import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_true, run_scenario
from support.admin_page import AdminServer, start_browser
from support.partitions import start_regional_fleet


def compare_partition_cells(fleet: Fleet, is_control: bool) -> None:
    partition_name = "westland" if is_control else "all"
    start_regional_fleet(fleet, a="northland")
    subprocess.run([fleet.launcher, "partition", "add", fleet.root / "hq", partition_name], check=True)
    fleet.run_command("subscribe", "hq", "a", partition_name)
    server = AdminServer(fleet)
    with start_browser(fleet) as browser:
        browser.load_page(server)
        text = browser.list_devices()["a"]["Partitions"]
    check_true(text != "all", "the cell of the subscribed laptop equals that of a laptop with all partitions")


run_scenario(compare_partition_cells)
