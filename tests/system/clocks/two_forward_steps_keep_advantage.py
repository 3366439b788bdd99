#!/usr/bin/env python3
"""P9, a limit of P5: a plain client's edit between two unobserved steps of one hour keeps its advantage.

It reads like a correct edit an hour later, before one step of two hours. The write that loses to it is listed.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.clocks import HOUR_S, MINUTE_S, AmbiguousHistories, History, run_sync
from fleet import Fleet, run_scenario


def create_history(runner: AmbiguousHistories, is_fast: bool) -> History:
    fleet, clocks = runner.fleet, runner.clocks
    edit_s = 0 if is_fast else HOUR_S
    return [
        (0, lambda: clocks.set_clock_error("a", HOUR_S - edit_s)),
        (edit_s, lambda: runner.commit_edit("a")),
        (30 * MINUTE_S, lambda: runner.commit_edit("b")),
        (5 * HOUR_S, lambda: clocks.set_clock_error("a", 2 * HOUR_S)),
        (5 * HOUR_S, lambda: run_sync(fleet, "a", expected_code=3)),
    ]


def compare_histories(fleet: Fleet, is_control: bool) -> None:
    runner = AmbiguousHistories(fleet)
    histories = [create_history(runner, is_fast) for is_fast in (False, True)]
    runner.check_fixed_outcome(histories, winner="a", expected_methods=[])


run_scenario(compare_histories)
