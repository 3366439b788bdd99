#!/usr/bin/env python3
"""P5, B8: a fast tablet that a correct, confirmed only depot refused gains nothing.

Trigger: the tablet resumes from suspend two hours fast. Linux measures the suspend by the hardware clock, so the uptime
has the error too. Two laptops agree with the depot after the refusal, and then the tablet and the depot reboot.
In the control the error is a step of the wall clock alone.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.clocks import HOUR_S, check_later_edit_wins, commit_edits, create_stopped_fleet, run_sync, stop_server
from fleet import Fleet, run_scenario


def resume_with_fast_clock(fleet: Fleet, is_control: bool) -> None:
    clocks = create_stopped_fleet(fleet)
    fleet.start_server("hq")
    run_sync(fleet, "c")
    if is_control:
        clocks.set_clock_error("b", 2 * HOUR_S)
    else:
        clocks.shift_clock_and_uptime("b", 2 * HOUR_S)  # The trigger.
    commit_edits(clocks, "a")
    run_sync(fleet, "b", expected_code=3)
    for site in "a", "c":
        run_sync(fleet, site)
    stop_server(fleet, "hq")
    clocks.advance_time(12 * HOUR_S)
    for site in "hq", "b":
        clocks.reboot_machine(site)
    fleet.start_server("hq")
    check_later_edit_wins(fleet, "b")


run_scenario(resume_with_fast_clock)
