#!/usr/bin/env python3
"""P5, K2: an edit under a right clock keeps its time, and one under a fast clock moves back by exactly the error.

Each device has one history: a passed check, edit 0, a wrong boot or resume, edit 1, a step to the right time, edit 2, a
reboot and a sync. Every edit stores its true time as its value. In the control no clock is wrong.
With --earlier-sleep it fails by a limit of docs/clocks.md: a sleep before edit 0 can have begun the fast resume's error.
"""

import json
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario, wait_until
from support.clocks import HOUR_S, MINUTE_S, MachineClocks

EDIT_COUNT = 3
ERROR_S = 2 * HOUR_S
FAULTS_BY_SITE = {
    "fastboot": ("boot", ERROR_S),
    "slowboot": ("boot", -ERROR_S),
    "fastresume": ("resume", ERROR_S),
    "slowresume": ("resume", -ERROR_S),
}


def run_histories(fleet: Fleet, is_control: bool) -> None:
    clocks = MachineClocks(fleet)
    columns = [f"{site}_{index}" for site in FAULTS_BY_SITE for index in range(EDIT_COUNT)]
    fleet.start_headquarters(
        f"CREATE TABLE edit(id INTEGER PRIMARY KEY, {', '.join(columns)}); INSERT INTO edit(id) VALUES (1)"
    )
    fleet.add_devices(*FAULTS_BY_SITE)

    def write_edits(index: int) -> None:
        true_time_s = time.time() + clocks.state[0]
        with ThreadPoolExecutor(2) as executor:
            statements = [f"UPDATE edit SET {site}_{index} = {true_time_s}" for site in FAULTS_BY_SITE]
            list(executor.map(clocks.execute_with_driver, FAULTS_BY_SITE, statements))

    def read_writes() -> list[dict[str, object]]:
        writes = json.loads(fleet.run_command("history", "hq", "edit", 1, "--json").stdout)["writes"]
        return [write for write in writes if write["value"]]

    clocks.advance_time(5 * HOUR_S)
    if "--earlier-sleep" in sys.argv:
        clocks.sleep_machine("fastresume", 4 * HOUR_S)
    write_edits(0)
    clocks.advance_time(12 * HOUR_S)
    for site, (fault, error_s) in FAULTS_BY_SITE.items():
        if fault == "boot":
            clocks.reboot_machine(site, 0 if is_control else error_s)
        else:
            clocks.sleep_machine(site, 12 * HOUR_S)
            clocks.shift_clock_and_uptime(site, 0 if is_control else error_s)
    write_edits(1)
    clocks.advance_time(5 * MINUTE_S)
    for site in FAULTS_BY_SITE:
        clocks.set_clock_error(site, 0)
    # Without this report, the readings equal those of step_after_sleep_keeps_advantage.py.
    clocks.report_synchronized_time("slowresume")
    clocks.advance_time(HOUR_S)
    write_edits(2)
    clocks.advance_time(12 * HOUR_S)
    for site in FAULTS_BY_SITE:
        clocks.reboot_machine(site)
        fleet.sync_device(site)

    wait_until(lambda: len(read_writes()) == len(columns), "hq has merged every edit")
    error_hours = {
        write["column"]: round((datetime.fromisoformat(write["time"]).timestamp() - write["value"]) / HOUR_S)
        for write in read_writes()
    }
    # No check shows that these two were slow, so they keep their wall times.
    slow_error_hours = {} if is_control else {"slowboot_1": -2, "slowresume_1": -2}
    expected_hours = dict.fromkeys(columns, 0) | slow_error_hours
    check_equal(sorted(error_hours.items()), sorted(expected_hours.items()), "hours from each edit's true time")


run_scenario(run_histories)
