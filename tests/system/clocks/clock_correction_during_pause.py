#!/usr/bin/env python3
"""P9, a limit of P5: nothing dates the correction of a refused clock in a long pause, while no Syncline code runs.

A plain client's edit after the correction reads like one that the fast clock made two hours earlier.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.clocks import DAY_S, HOUR_S, AmbiguousHistories, History, run_sync
from fleet import Fleet, run_scenario


def create_history(runner: AmbiguousHistories, is_fast: bool) -> History:
    fleet, clocks = runner.fleet, runner.clocks
    edit_s = 0 if is_fast else 2 * HOUR_S
    return [
        (0, lambda: clocks.set_clock_error("a", 2 * HOUR_S)),
        (0, lambda: run_sync(fleet, "a", expected_code=3)),
        (3 * DAY_S, lambda: clocks.set_clock_error("a", 2 * HOUR_S - edit_s)),
        (3 * DAY_S + edit_s, lambda: runner.commit_edit("a")),
        (3 * DAY_S + HOUR_S, lambda: runner.commit_edit("b")),
        (3 * DAY_S + 3 * HOUR_S, lambda: clocks.set_clock_error("a", 0)),
    ]


def compare_histories(fleet: Fleet, is_control: bool) -> None:
    runner = AmbiguousHistories(fleet)
    histories = [create_history(runner, is_fast) for is_fast in (False, True)]
    runner.check_fixed_outcome(histories, winner="b", expected_methods=["estimated"])


run_scenario(compare_histories)
