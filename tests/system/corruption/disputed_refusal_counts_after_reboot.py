#!/usr/bin/env python3
"""CLOCK-3: a paused depot's refusal moves no edit of a laptop whose own uptime confirmed its clock at that refusal.

Trigger: the laptop reboots before its next sync. A reboot has corrected the depot's clock.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.clocks import HOUR_S, check_later_edit_wins, commit_edits, create_stopped_fleet, run_sync, stop_server
from fleet import Fleet, run_scenario


def reboot_after_wrong_refusal(fleet: Fleet, is_control: bool) -> None:
    clocks = create_stopped_fleet(fleet)
    clocks.shift_clock_and_uptime("hq", -2 * HOUR_S)  # A pause.
    fleet.start_server("hq")
    commit_edits(clocks, "a")
    run_sync(fleet, "a", expected_code=3)
    stop_server(fleet, "hq")
    clocks.reboot_machine("hq")
    fleet.start_server("hq")
    run_sync(fleet, "b")
    clocks.advance_time(12 * HOUR_S)
    if not is_control:
        clocks.reboot_machine("a")  # The trigger.
    check_later_edit_wins(fleet, "a")


run_scenario(reboot_after_wrong_refusal)
