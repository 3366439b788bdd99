#!/usr/bin/env python3
"""P9: a write that lost unseen stays listed after a snapshot has skipped its winner.

Trigger: a third laptop, which had collected the winner's clock, replaces the winner. That edit arrives after the
snapshot, and precedes the snapshot's value.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.clocks import (
    DAY_S,
    JOB_SCHEMA_SQL,
    LOST_VALUE_SQL,
    PHOTO_SCHEMA_SQL,
    MachineClocks,
    collect_row_clocks,
    create_backlog,
    run_sync,
)
from fleet import Fleet, check_equal, run_scenario


def merge_third_write_after_snapshot(fleet: Fleet, is_control: bool) -> None:
    clocks = MachineClocks(fleet)
    fleet.start_headquarters(JOB_SCHEMA_SQL + PHOTO_SCHEMA_SQL)
    fleet.add_devices("author", "winner", "third")
    clocks.execute_sql("author", "UPDATE job SET note = 'lost' WHERE id = 1")
    run_sync(fleet, "author")
    clocks.execute_sql("winner", "UPDATE job SET note = 'winner' WHERE id = 1")
    run_sync(fleet, "winner")
    clocks.advance_time(21 * DAY_S)
    run_sync(fleet, "third")
    collect_row_clocks(clocks, "third")
    clocks.execute_sql("third", f"UPDATE job SET note = 'third' WHERE id = {2 if is_control else 1}")
    clocks.execute_sql("hq", "UPDATE job SET note = 'latest' WHERE id = 1")
    create_backlog(clocks, "winner")
    assert run_sync(fleet, "author")["is_snapshot_loaded"]
    assert fleet.query_rows("author", LOST_VALUE_SQL) == [("lost",)]
    fleet.sync_all()
    check_equal(fleet.query_rows("author", LOST_VALUE_SQL), [("lost",)], "author's conflicts")


run_scenario(merge_third_write_after_snapshot)
