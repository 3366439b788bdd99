#!/usr/bin/env python3
"""CLOCK-3: a wrong refusal moves no edit of a depot, once the refusing depot's clock has stepped to the right time.

Trigger: `sync` at the stopped headquarters meets a depot that booted two hours slow, and `serve` starts a day later.
In the control a second `sync` precedes `serve`.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.clocks import DAY_S, HOUR_S, NOTE_SQL, check_later_edit_wins, commit_edits, create_stopped_fleet, run_sync
from fleet import Fleet, run_scenario, wait_until


def serve_after_wrong_refusal(fleet: Fleet, is_control: bool) -> None:
    clocks = create_stopped_fleet(fleet, "north")
    clocks.reboot_machine("hq")
    clocks.reboot_machine("north", -2 * HOUR_S)
    fleet.start_server("north")
    commit_edits(clocks, "hq")
    run_sync(fleet, "hq", "north", expected_code=3)
    clocks.set_clock_error("north", 0)
    clocks.advance_time(DAY_S)
    run_sync(fleet, "a", "north", expected_code=None)
    if is_control:
        run_sync(fleet, "hq", "north", expected_code=None)
    fleet.start_server("hq")
    wait_until(lambda: fleet.query_rows("north", NOTE_SQL) == [("later",)], "north has the edit of hq")
    check_later_edit_wins(fleet, "hq")


run_scenario(serve_after_wrong_refusal)
