#!/usr/bin/env python3
"""CONFLICT-1: two sites delete one row and within a minute insert others. Both list that as duplicate_rows.

Trigger: b syncs between its DELETE and its INSERT, and replaces its new row ten minutes later, before a reconnects.
The table then has both sets, but a lists nothing. In the control, b does not sync between the two statements.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.clocks import MINUTE_S, MachineClocks
from fleet import Fleet, run_scenario


def replace_lines_twice(fleet: Fleet, is_control: bool) -> None:
    clocks = MachineClocks(fleet)
    fleet.start_headquarters("CREATE TABLE line(id INTEGER PRIMARY KEY, cents INT); INSERT INTO line VALUES (1, 100);")
    fleet.add_devices("a", "b")
    clocks.execute_sql("a", "DELETE FROM line; INSERT INTO line(cents) VALUES (110);")
    for cents in 120, 130:
        clocks.advance_time(10 * MINUTE_S)
        clocks.execute_sql("b", "DELETE FROM line")
        if not is_control:
            fleet.sync_device("b")
        clocks.execute_sql("b", f"INSERT INTO line(cents) VALUES ({cents})")
        fleet.sync_device("b")
    fleet.sync_all()
    fleet.check_all_devices("SELECT cents FROM line ORDER BY 1", [(110,), (130,)])
    fleet.check_all_devices("SELECT kind FROM syncline_conflict_hints", [("duplicate_rows",)])


run_scenario(replace_lines_twice)
