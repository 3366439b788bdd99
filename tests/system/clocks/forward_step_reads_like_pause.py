#!/usr/bin/env python3
"""P9, a limit of P5: in a virtual machine, a forward step that a reboot ends before any check keeps its advantage.

It reads like a pause of a virtual machine with a correct clock. The write that loses is listed.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.clocks import DAY_S, HOUR_S, AmbiguousHistories, History
from fleet import Fleet, run_scenario


def create_history(runner: AmbiguousHistories, is_fast: bool) -> History:
    clocks = runner.clocks
    edit_s = 0 if is_fast else 2 * HOUR_S
    return [
        (edit_s, lambda: clocks.pause_uptime("a", edit_s)),
        (edit_s, lambda: clocks.set_clock_error("a", 2 * HOUR_S - edit_s)),
        (edit_s, lambda: runner.commit_edit("a", uses_driver=True)),
        (HOUR_S, lambda: runner.commit_edit("b")),
        (DAY_S, lambda: clocks.reboot_machine("a")),
    ]


def compare_histories(fleet: Fleet, is_control: bool) -> None:
    runner = AmbiguousHistories(fleet)
    histories = [create_history(runner, is_fast) for is_fast in (False, True)]
    runner.check_fixed_outcome(histories, winner="a", expected_methods=[])


run_scenario(compare_histories)
