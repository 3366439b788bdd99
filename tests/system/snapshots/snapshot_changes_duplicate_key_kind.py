#!/usr/bin/env python3
"""CONFLICT-1: a value that loses to another site's INSERT of the same key has the kind `duplicate_key`.

Trigger: the loser updated its row after inserting it, and catches up from a snapshot. The control pulls the log.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.clocks import JOB_SCHEMA_SQL, PHOTO_SCHEMA_SQL, MachineClocks, create_backlog, run_sync
from fleet import Fleet, SetupError, check_equal, run_scenario


def insert_duplicate_key(fleet: Fleet, is_control: bool) -> None:
    clocks = MachineClocks(fleet)
    fleet.start_headquarters(JOB_SCHEMA_SQL + PHOTO_SCHEMA_SQL)
    fleet.add_devices("a", "b")
    for site, sql in (
        ("a", "INSERT INTO job VALUES (3, 'inserted')"),
        ("a", "UPDATE job SET note = 'updated' WHERE id = 3"),
        ("b", "INSERT INTO job VALUES (3, 'other')"),
    ):
        clocks.execute_sql(site, sql)
        fleet.sync_device(site)
    if not is_control:
        create_backlog(clocks, "b")
    if run_sync(fleet, "a")["is_snapshot_loaded"] == is_control:
        raise SetupError(f"a has is_snapshot_loaded={is_control}")
    kinds = fleet.query_rows("a", "SELECT kind FROM syncline_conflicts WHERE lost_value = 'updated'")
    check_equal(kinds, [("duplicate_key",)], "conflict kinds of a")


run_scenario(insert_duplicate_key)
