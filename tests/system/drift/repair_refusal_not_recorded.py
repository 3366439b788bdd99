#!/usr/bin/env python3
"""P5, CLOCK-1: the edit of a fast clock gains nothing after a depot has refused that clock.

Trigger: the refused command is `repair`, which exits with 3 but stores no refusal. In the control `sync` is refused too.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, run_scenario
from support.clocks import DAY_S, check_later_edit_wins, create_fleet_with_fast_edit, run_sync


def repair_under_fast_clock(fleet: Fleet, is_control: bool) -> None:
    clocks = create_fleet_with_fast_edit(fleet)
    for (name,) in fleet.query_rows("b", "SELECT name FROM sqlite_schema WHERE type = 'trigger' AND tbl_name = 'job'"):
        clocks.execute_sql("b", f'DROP TRIGGER "{name}"')
    fleet.run_command("repair", "b", expected_code=3)
    if is_control:
        run_sync(fleet, "b", expected_code=3)
    clocks.advance_time(DAY_S)
    clocks.reboot_machine("b")
    fleet.run_command("repair", "b")
    check_later_edit_wins(fleet, "b")


run_scenario(repair_under_fast_clock)
