#!/usr/bin/env python3
"""Z6: all columns of the device table are visible in a window of 1,280 pixels.

Trigger: a laptop has 12 partitions.
"""

import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_true, run_scenario
from support.admin_page import AdminServer, start_browser
from support.partitions import start_regional_fleet


def measure_device_table(fleet: Fleet, is_control: bool) -> None:
    partition_names = [f"district-{index}" for index in range(1 if is_control else 12)]
    start_regional_fleet(fleet, a="northland")
    subprocess.run([fleet.launcher, "partition", "add", fleet.root / "hq", *partition_names], check=True)
    fleet.run_command("subscribe", "hq", "a", *partition_names)
    server = AdminServer(fleet)
    with start_browser(fleet) as browser:
        browser.call_method(
            "Emulation.setDeviceMetricsOverride", width=1280, height=800, deviceScaleFactor=1, mobile=False
        )
        browser.load_page(server)
        right_edge = browser.evaluate_script("document.getElementById('devices').getBoundingClientRect().right")
    check_true(right_edge <= 1280, f"the table ends at {right_edge=} pixels")


run_scenario(measure_device_table)
