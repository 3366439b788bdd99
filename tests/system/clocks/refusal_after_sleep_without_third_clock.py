#!/usr/bin/env python3
"""P5: a tablet that resumes from sleep two hours fast gains nothing, if only an isolated depot refuses it.

Both reboot before any other site syncs. A limit: a paused depot and a correct tablet that has slept two hours longer
leave the same evidence, so that tablet's edit moves too, and is listed.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.clocks import DAY_S, HOUR_S, AmbiguousHistories, History, run_sync, stop_server
from fleet import Fleet, run_scenario


def create_history(runner: AmbiguousHistories, is_fast: bool) -> History:
    fleet, clocks = runner.fleet, runner.clocks
    clocks.report_virtual_machine("hq")
    pause_s = 0 if is_fast else 2 * HOUR_S
    return [
        (0, lambda: stop_server(fleet, "hq")),
        (DAY_S + pause_s, lambda: clocks.shift_clock_and_uptime("hq", -pause_s)),
        (DAY_S + pause_s, lambda: fleet.start_server("hq")),
        (DAY_S + pause_s, lambda: clocks.sleep_machine("a", pause_s)),
        (DAY_S + pause_s, lambda: clocks.shift_clock_and_uptime("a", 2 * HOUR_S - pause_s)),
        (DAY_S + pause_s, lambda: runner.commit_edit("a", uses_driver=True)),
        (DAY_S + pause_s, lambda: run_sync(fleet, "a", expected_code=3)),
        (DAY_S + pause_s, lambda: stop_server(fleet, "hq")),
        (DAY_S + HOUR_S, lambda: runner.commit_edit("b")),
        (2 * DAY_S, runner.reboot_headquarters),
        (2 * DAY_S, lambda: clocks.reboot_machine("a")),
    ]


def compare_histories(fleet: Fleet, is_control: bool) -> None:
    runner = AmbiguousHistories(fleet)
    histories = [create_history(runner, is_fast) for is_fast in (False, True)]
    runner.check_fixed_outcome(histories, winner="b", expected_methods=["estimated"])


run_scenario(compare_histories)
