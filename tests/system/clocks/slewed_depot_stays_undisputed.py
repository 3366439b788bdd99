#!/usr/bin/env python3
"""CLOCK-3: a refusal is disputed, and moves nothing, if two devices disagree with the depot's clock.

Trigger: chrony slews the slow depot at its default rate, so a device that syncs two hours later measures an offset that
is ten minutes smaller. In the control the slewing starts after that sync.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.clocks import DAY_S, HOUR_S, MINUTE_S, check_later_edit_wins, refuse_rebooted_device, run_sync
from fleet import Fleet, run_scenario


def slew_between_refusals(fleet: Fleet, is_control: bool) -> None:
    clocks = refuse_rebooted_device(fleet)
    first_adjustment_s = 0 if is_control else 10 * MINUTE_S  # The trigger.
    clocks.advance_time(2 * HOUR_S)
    clocks.slew_clock("hq", first_adjustment_s)
    run_sync(fleet, "c", expected_code=3)
    clocks.advance_time(DAY_S)
    clocks.slew_clock("hq", 2 * HOUR_S - first_adjustment_s)
    check_later_edit_wins(fleet, "a")


run_scenario(slew_between_refusals)
