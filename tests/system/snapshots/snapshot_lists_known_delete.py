#!/usr/bin/env python3
"""CONFLICT-1: a write that a DELETE knowingly removed is unlisted, or `undetermined` after a snapshot.

Trigger: a third site, which lacks the write, also deletes the row later, and the author catches up from a snapshot.
In the control, it catches up from the log.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.clocks import JOB_SCHEMA_SQL, NOTE_SQL, PHOTO_SCHEMA_SQL, MachineClocks, create_backlog, run_sync
from fleet import Fleet, check_equal, run_scenario, wait_until


def delete_row_twice(fleet: Fleet, is_control: bool) -> None:
    clocks = MachineClocks(fleet)
    fleet.start_headquarters(JOB_SCHEMA_SQL + PHOTO_SCHEMA_SQL)
    fleet.add_devices("author", "other")
    fleet.execute_sql("author", "UPDATE job SET note = 'done' WHERE id = 1")
    run_sync(fleet, "author")
    wait_until(lambda: fleet.query_rows("hq", NOTE_SQL) == [("done",)], "headquarters merges the write")
    for site in "hq", "other":
        fleet.execute_sql(site, "DELETE FROM job WHERE id = 1")
    run_sync(fleet, "other")
    if not is_control:
        create_backlog(clocks, "other")
    assert run_sync(fleet, "author")["is_snapshot_loaded"] != is_control
    conflicts = fleet.query_rows(
        "author", "SELECT lost_value, kind FROM syncline_conflicts WHERE kind <> 'undetermined'"
    )
    check_equal(conflicts, [], "author's conflicts")


run_scenario(delete_row_twice)
