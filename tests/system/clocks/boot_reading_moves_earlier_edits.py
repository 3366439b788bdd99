#!/usr/bin/env python3
"""P9, a limit of P5: a plain client's edit moves back if the next boot has a fast clock, and no Syncline code ran.

It reads like an edit two hours earlier, under an error that began before the reboot.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.clocks import DAY_S, HOUR_S, AmbiguousHistories, History
from fleet import Fleet, run_scenario


def create_history(runner: AmbiguousHistories, is_fast: bool) -> History:
    fleet, clocks = runner.fleet, runner.clocks
    edit_s = 0 if is_fast else 2 * HOUR_S
    return [
        (DAY_S, lambda: clocks.set_clock_error("a", 2 * HOUR_S - edit_s)),
        (DAY_S + edit_s, lambda: runner.commit_edit("a")),
        (DAY_S + HOUR_S, lambda: runner.commit_edit("b")),
        (2 * DAY_S, lambda: clocks.reboot_machine("a", 2 * HOUR_S)),
        (2 * DAY_S, lambda: fleet.run_command("status", "a", expected_code=None)),
    ]


def compare_histories(fleet: Fleet, is_control: bool) -> None:
    runner = AmbiguousHistories(fleet)
    histories = [create_history(runner, is_fast) for is_fast in (False, True)]
    runner.check_fixed_outcome(histories, winner="b", expected_methods=["estimated"])


run_scenario(compare_histories)
