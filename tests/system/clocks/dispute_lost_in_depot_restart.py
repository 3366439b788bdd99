#!/usr/bin/env python3
"""CLOCK-3: a refusal is disputed, and moves nothing, if two devices disagree with the depot's clock.

Trigger: `serve` restarts between the two refusals. The depot's clock is corrected overnight.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.clocks import HOUR_S, check_later_edit_wins, refuse_rebooted_device, run_sync, stop_server
from fleet import Fleet, run_scenario


def restart_between_refusals(fleet: Fleet, is_control: bool) -> None:
    clocks = refuse_rebooted_device(fleet)
    if not is_control:
        stop_server(fleet, "hq")  # The trigger.
        fleet.start_server("hq")
    run_sync(fleet, "c", expected_code=3)
    stop_server(fleet, "hq")
    clocks.advance_time(12 * HOUR_S)
    for site in "hq", "a":
        clocks.reboot_machine(site)
    fleet.start_server("hq")
    check_later_edit_wins(fleet, "a")


run_scenario(restart_between_refusals)
