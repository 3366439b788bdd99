#!/usr/bin/env python3
"""CONFLICT-1: an INSERT that a DELETE knowingly removed is unlisted, or `undetermined` after a snapshot.

Trigger: the author saves a row with INSERT OR REPLACE, and headquarters deletes it. A third site, which lacks the
INSERT, also deletes the row later, and the author catches up from a snapshot. In the control, it uses the log.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.clocks import JOB_SCHEMA_SQL, NOTE_SQL, PHOTO_SCHEMA_SQL, MachineClocks, create_backlog, run_sync
from fleet import Fleet, check_equal, run_scenario, wait_until

CONFLICT_SQL = "SELECT lost_value, kind FROM syncline_conflicts WHERE kind <> 'undetermined'"


def delete_replaced_row_twice(fleet: Fleet, is_control: bool) -> None:
    clocks = MachineClocks(fleet)
    fleet.start_headquarters(JOB_SCHEMA_SQL + PHOTO_SCHEMA_SQL)
    fleet.add_devices("author", "other")
    fleet.execute_sql("author", "INSERT OR REPLACE INTO job VALUES (1, 'done')")
    run_sync(fleet, "author")
    wait_until(lambda: fleet.query_rows("hq", NOTE_SQL) == [("done",)], "headquarters merges the INSERT")
    for site in "hq", "other":
        fleet.execute_sql(site, "DELETE FROM job WHERE id = 1")
    run_sync(fleet, "other")
    if not is_control:
        create_backlog(clocks, "other")
    assert run_sync(fleet, "author")["is_snapshot_loaded"] != is_control
    check_equal(fleet.query_rows("author", CONFLICT_SQL), [], "author's conflicts")


run_scenario(delete_replaced_row_twice)
