#!/usr/bin/env python3
"""P5, B8: a refused tablet gains nothing if slewing corrects it, and the depot's clock was right.

Trigger: overnight a second tablet boots one hour fast, and the correct only depot refuses it too. The offsets differ by
an hour. In the control the second tablet does not sync under its error.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.clocks import HOUR_S, check_later_edit_wins, commit_edits, create_stopped_fleet, run_sync
from fleet import Fleet, run_scenario


def refuse_two_tablets(fleet: Fleet, is_control: bool) -> None:
    clocks = create_stopped_fleet(fleet)
    fleet.start_server("hq")
    run_sync(fleet, "a")
    clocks.reboot_machine("b", 2 * HOUR_S)
    commit_edits(clocks, "a")
    run_sync(fleet, "b", expected_code=3)
    clocks.advance_time(12 * HOUR_S)
    clocks.reboot_machine("c", HOUR_S)
    if not is_control:
        run_sync(fleet, "c", expected_code=3)  # The trigger.
    clocks.set_clock_error("c", 0)
    for site in "a", "c":
        run_sync(fleet, site)
    clocks.advance_time(12 * HOUR_S)
    clocks.slew_clock("b", -2 * HOUR_S)
    check_later_edit_wins(fleet, "b")


run_scenario(refuse_two_tablets)
