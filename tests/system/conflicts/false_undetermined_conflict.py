#!/usr/bin/env python3
"""CONFLICT-1: a write that was delivered at once, and replaced knowingly two weeks later, is not a conflict."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.clocks import DAY_S, JOB_SCHEMA_SQL, NOTE_SQL, collect_row_clocks, create_clocks, run_sync
from fleet import Fleet, check_equal, run_scenario


def replace_seen_write(fleet: Fleet, is_control: bool) -> None:
    clocks = create_clocks(fleet)
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    fleet.add_devices("a", "b")
    clocks.advance_time(DAY_S)
    if not is_control:
        run_sync(fleet, "a")  # The trigger: the write follows the first sync of a's last day online.
    clocks.execute_sql("a", "UPDATE job SET note = 'a' WHERE id = 1")
    fleet.sync_all()
    clocks.advance_time(14 * DAY_S)
    collect_row_clocks(clocks, "b")
    clocks.execute_sql("b", "UPDATE job SET note = 'b' WHERE id = 1 AND note = 'a'")
    run_sync(fleet, "b")
    fleet.sync_all()
    fleet.check_all_devices(NOTE_SQL, [("b",)])
    check_equal(fleet.query_rows("a", "SELECT lost_value, kind FROM syncline_conflicts"), [], "conflicts of a")


run_scenario(replace_seen_write)
