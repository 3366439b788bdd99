#!/usr/bin/env python3
"""CONFLICT-1: a value that a concurrent UPDATE overwrote stays listed after its row is deleted.

Trigger: the author's INSERT OR REPLACE loses a column to headquarters, which then deletes the row. A third site, which
lacks the INSERT, deletes the row later, and then inserts it again. In the control, that site syncs before its DELETE.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.clocks import JOB_SCHEMA_SQL, run_sync
from fleet import Fleet, check_equal, run_scenario, wait_until

CONFLICT_SQL = "SELECT lost_value, kind FROM syncline_conflicts"


def delete_overwritten_row_twice(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    fleet.add_devices("author", "other")
    fleet.execute_sql("author", "INSERT OR REPLACE INTO job VALUES (1, 'lost'), (99, 'marker')")
    fleet.execute_sql("hq", "UPDATE job SET note = 'winner' WHERE id = 1")
    run_sync(fleet, "author")
    wait_until(lambda: fleet.query_rows("hq", "SELECT id FROM job WHERE id = 99"), "headquarters merges the INSERT")
    run_sync(fleet, "author")
    assert fleet.query_rows("author", CONFLICT_SQL) == [("lost", "overwritten")]
    if is_control:
        run_sync(fleet, "other")
    for site in "hq", "other":
        fleet.execute_sql(site, "DELETE FROM job WHERE id = 1")
    for site in "other", "author":
        run_sync(fleet, site)
    fleet.execute_sql("other", "INSERT INTO job VALUES (1, 'new')")
    for site in "other", "author":
        run_sync(fleet, site)
    check_equal(fleet.query_rows("author", CONFLICT_SQL), [("lost", "overwritten")], "author's conflicts")


run_scenario(delete_overwritten_row_twice)
