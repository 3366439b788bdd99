#!/usr/bin/env python3
"""P5: a physical machine's forward step gives no advantage, although a reboot ends it before any clock check.

In the control a second step ends it.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.clocks import DAY_S, HOUR_S, check_later_edit_wins, create_stopped_fleet
from fleet import Fleet, run_scenario


def reboot_after_forward_step(fleet: Fleet, is_control: bool) -> None:
    clocks = create_stopped_fleet(fleet)
    clocks.set_clock_error("a", 2 * HOUR_S)
    clocks.execute_with_driver("a", "UPDATE job SET note = 'earlier' WHERE id = 1")
    clocks.advance_time(HOUR_S)
    clocks.execute_sql("b", "UPDATE job SET note = 'later' WHERE id = 1")
    clocks.advance_time(DAY_S)
    if is_control:
        clocks.set_clock_error("a", 0)
    else:
        clocks.reboot_machine("a")  # The trigger.
    fleet.start_server("hq")
    check_later_edit_wins(fleet, "a")


run_scenario(reboot_after_forward_step)
