#!/usr/bin/env python3
"""P9, a limit of P5: if a rebooted depot refuses a rebooted laptop and no third clock is seen, the laptop counts as fast.

A slow depot and a correct laptop read like a correct depot and a fast laptop two hours earlier.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.clocks import DAY_S, HOUR_S, AmbiguousHistories, History, run_sync, stop_server
from fleet import Fleet, run_scenario


def create_history(runner: AmbiguousHistories, is_fast: bool) -> History:
    fleet, clocks = runner.fleet, runner.clocks
    edit_s = 0 if is_fast else 2 * HOUR_S
    return [
        (0, lambda: stop_server(fleet, "hq")),
        (DAY_S + edit_s, lambda: runner.reboot_headquarters(-edit_s)),
        (DAY_S + edit_s, lambda: clocks.reboot_machine("a", 2 * HOUR_S - edit_s)),
        (DAY_S + edit_s, lambda: runner.commit_edit("a", uses_driver=True)),
        (DAY_S + edit_s, lambda: run_sync(fleet, "a", expected_code=3)),
        (DAY_S + edit_s, lambda: stop_server(fleet, "hq")),
        (DAY_S + HOUR_S, lambda: runner.commit_edit("b")),
        (2 * DAY_S, runner.reboot_headquarters),
        (2 * DAY_S, lambda: clocks.reboot_machine("a")),
    ]


def compare_histories(fleet: Fleet, is_control: bool) -> None:
    runner = AmbiguousHistories(fleet)
    histories = [create_history(runner, is_fast) for is_fast in (False, True)]
    runner.check_fixed_outcome(histories, winner="b", expected_methods=["estimated"])


run_scenario(compare_histories)
