#!/usr/bin/env python3
"""P9, a limit of P5: an error that lasts for one boot without a clock check is estimated, even with the driver.

An error of 40 minutes reads like one of an hour, after which the laptop is off for 20 minutes.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.clocks import DAY_S, HOUR_S, MINUTE_S, AmbiguousHistories, History
from fleet import Fleet, run_scenario


def create_history(runner: AmbiguousHistories, is_whole_hour: bool) -> History:
    clocks = runner.clocks
    edit_s = 0 if is_whole_hour else 20 * MINUTE_S
    return [
        (DAY_S + edit_s, lambda: clocks.reboot_machine("a", HOUR_S - edit_s)),
        (DAY_S + edit_s, lambda: runner.commit_edit("a", uses_driver=True)),
        (DAY_S + 10 * MINUTE_S, lambda: runner.commit_edit("b")),
        (DAY_S + 20 * MINUTE_S, lambda: clocks.reboot_machine("a")),
    ]


def compare_histories(fleet: Fleet, is_control: bool) -> None:
    runner = AmbiguousHistories(fleet)
    histories = [create_history(runner, is_whole_hour) for is_whole_hour in (False, True)]
    runner.check_fixed_outcome(histories, winner="b", expected_methods=["estimated"])


run_scenario(compare_histories)
