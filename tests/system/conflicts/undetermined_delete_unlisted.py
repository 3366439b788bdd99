#!/usr/bin/env python3
"""P9: a DELETE that was delivered after three weeks is listed when a laptop that has not received it replaces the row."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.clocks import DAY_S, JOB_SCHEMA_SQL, NOTE_SQL, collect_row_clocks, create_clocks, run_sync
from fleet import Fleet, check_equal, run_scenario


def revive_deleted_row(fleet: Fleet, is_control: bool) -> None:
    clocks = create_clocks(fleet)
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    fleet.add_devices("a", "b")
    # The trigger: the lost write is a DELETE.
    clocks.execute_sql("a", "UPDATE job SET note = 'a' WHERE id = 1" if is_control else "DELETE FROM job WHERE id = 1")
    clocks.advance_time(21 * DAY_S)
    collect_row_clocks(clocks, "b")
    run_sync(fleet, "a")
    clocks.advance_time(3600)
    clocks.execute_sql("b", "REPLACE INTO job VALUES (1, 'b')")  # Has not seen a's write.
    fleet.sync_all()
    fleet.check_all_devices(NOTE_SQL, [("b",)])
    check_equal(fleet.query_rows("a", "SELECT row_key FROM syncline_conflicts"), [(1,)], "conflicts of a")


run_scenario(revive_deleted_row)
