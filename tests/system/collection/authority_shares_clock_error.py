#!/usr/bin/env python3
"""P9, a limit of P5: a time authority and its witnesses that boot with one error accept each other's edits.

They read like correct clocks after an outage that is two hours longer. The write that loses is listed.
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
        (edit_s, lambda: runner.reboot_headquarters(2 * HOUR_S - edit_s)),
        (edit_s, lambda: clocks.reboot_machine("a", 2 * HOUR_S - edit_s)),
        (edit_s, lambda: runner.commit_edit("a", uses_driver=True)),
        (edit_s, lambda: run_sync(fleet, "a")),
        (edit_s, lambda: stop_server(fleet, "hq")),
        (HOUR_S, lambda: runner.commit_edit("b")),
        (DAY_S, runner.reboot_headquarters),
        (DAY_S, lambda: clocks.reboot_machine("a")),
    ]


def compare_histories(fleet: Fleet, is_control: bool) -> None:
    runner = AmbiguousHistories(fleet)
    histories = [create_history(runner, is_fast) for is_fast in (False, True)]
    runner.check_fixed_outcome(histories, winner="a", expected_methods=[])


run_scenario(compare_histories)
