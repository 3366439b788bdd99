#!/usr/bin/env python3
"""P9: a write is listed if it lost unseen to an edit that arrives six weeks late.

Trigger: a third laptop replaced the value after collecting its clock, over 30 days before that edit arrives.
In the control the edit arrives after 29 days.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.clocks import DAY_S, JOB_SCHEMA_SQL, LOST_VALUE_SQL, MachineClocks, collect_row_clocks
from fleet import Fleet, check_equal, run_scenario


def deliver_late_winner(fleet: Fleet, is_control: bool) -> None:
    clocks = MachineClocks(fleet)
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    fleet.add_devices("a", "b", "c")
    clocks.execute_sql("a", "UPDATE job SET note = 'a' WHERE id = 1")
    fleet.sync_device("a")
    clocks.execute_sql("b", "UPDATE job SET note = 'b' WHERE id = 1")
    fleet.sync_device("c")
    clocks.advance_time(14 * DAY_S)
    collect_row_clocks(clocks, "c")
    clocks.execute_sql("c", "UPDATE job SET note = 'c' WHERE id = 1")
    fleet.sync_device("c")
    fleet.sync_device("a")
    clocks.advance_time((29 if is_control else 31) * DAY_S)
    fleet.sync_device("a")
    fleet.sync_all()
    check_equal(fleet.query_rows("a", LOST_VALUE_SQL), [("a",)], "conflicts of a")


run_scenario(deliver_late_winner)
