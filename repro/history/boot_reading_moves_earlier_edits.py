#!/usr/bin/env python3
"""P5: an edit under a correct clock keeps its time if a later boot has a wrong clock.

Trigger: `status` stores a reading before that clock is corrected. The control runs no command under it.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, run_scenario
from history.support import DAY_S, HOUR_S, check_later_edit_wins, commit_edits, create_stopped_fleet


def run_status_after_boot(fleet: Fleet, is_control: bool) -> None:
    clocks = create_stopped_fleet(fleet)
    commit_edits(clocks, "a")
    clocks.advance_time(DAY_S)
    clocks.reboot_machine("a", 2 * HOUR_S)
    if not is_control:
        fleet.run_command("status", "a", expected_code=None)
    clocks.set_clock_error("a", 0)
    fleet.start_server("hq")
    check_later_edit_wins(fleet, "a")


run_scenario(run_status_after_boot)
