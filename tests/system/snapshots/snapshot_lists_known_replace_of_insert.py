#!/usr/bin/env python3
"""CONFLICT-1: an INSERT that a REPLACE knowingly overwrote is unlisted, or `undetermined` after a snapshot.

Trigger: the author and then headquarters save two rows with REPLACE, and headquarters deletes the second. A third site,
which lacks these edits, deletes both later, and the author catches up from a snapshot. In the control, it uses the log.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.clocks import PHOTO_SCHEMA_SQL, MachineClocks, create_backlog, run_sync
from fleet import Fleet, check_equal, run_scenario, wait_until

PART_SCHEMA_SQL = "CREATE TABLE part(id INTEGER PRIMARY KEY, price INT); INSERT INTO part VALUES (1, 0), (2, 0);"
CONFLICT_SQL = "SELECT row_key, lost_value, kind FROM syncline_conflicts WHERE kind <> 'undetermined'"


def delete_replaced_rows(fleet: Fleet, is_control: bool) -> None:
    clocks = MachineClocks(fleet)
    fleet.start_headquarters(PART_SCHEMA_SQL + PHOTO_SCHEMA_SQL)
    fleet.add_devices("author", "other")
    fleet.execute_sql("author", "REPLACE INTO part VALUES (1, 10), (2, 10)")
    run_sync(fleet, "author")
    wait_until(lambda: fleet.query_rows("hq", "SELECT min(price) FROM part") == [(10,)], "headquarters has price=10")
    for sql in "REPLACE INTO part VALUES (1, 20), (2, 20)", "DELETE FROM part WHERE id = 2":
        fleet.execute_sql("hq", sql)
        pending_sql = "SELECT pending_edit_count FROM syncline_status"
        wait_until(lambda: fleet.query_rows("hq", pending_sql) == [(0,)], "pending_edit_count=0")
    fleet.execute_sql("other", "DELETE FROM part")
    run_sync(fleet, "other")
    if not is_control:
        create_backlog(clocks, "other")
    assert run_sync(fleet, "author")["is_snapshot_loaded"] != is_control
    check_equal(fleet.query_rows("author", CONFLICT_SQL), [], "author's conflicts")


run_scenario(delete_replaced_rows)
