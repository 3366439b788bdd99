#!/usr/bin/env python3
"""P9, a limit of P5: if the depots reboot into an earlier time, a device's unsent edits move back with its clock.

A fleet that becomes two hours slow reads like a fast depot and tablet that are corrected, whose edit must not win.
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
        (edit_s, lambda: run_sync(fleet, "a")),
        (edit_s, lambda: runner.commit_edit("a", uses_driver=True)),
        (edit_s, lambda: stop_server(fleet, "hq")),
        (HOUR_S, lambda: runner.commit_edit("b")),
        (DAY_S + edit_s, lambda: runner.reboot_headquarters(-edit_s)),
        (DAY_S + edit_s, lambda: clocks.reboot_machine("b", -edit_s)),
    ]


def compare_histories(fleet: Fleet, is_control: bool) -> None:
    runner = AmbiguousHistories(fleet)
    histories = [create_history(runner, is_fast) for is_fast in (True, False)]
    runner.check_fixed_outcome(histories, winner="b", expected_methods=["measured"])


run_scenario(compare_histories)
