#!/usr/bin/env python3
"""QUARANTINE-2: an update of a row that was deleted three weeks ago is not counted as a held edit."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.clocks import DAY_S, JOB_SCHEMA_SQL, collect_row_clocks, create_clocks, run_sync
from fleet import Fleet, check_equal, run_scenario


def update_deleted_row(fleet: Fleet, is_control: bool) -> None:
    clocks = create_clocks(fleet)
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    fleet.add_devices("pinned", "absent")
    clocks.execute_sql("hq", "DELETE FROM job WHERE id = 1")
    run_sync(fleet, "pinned")
    if not is_control:  # The trigger: the tombstone is collected.
        clocks.advance_time(21 * DAY_S)
        collect_row_clocks(clocks, "pinned")
    clocks.execute_sql("absent", "UPDATE job SET note = 'stale' WHERE id = 1")
    fleet.sync_all()

    fleet.run_command("pin", "pinned", 1)
    fleet.publish_migration("ALTER TABLE job ADD priority INTEGER;")
    clocks.execute_sql("hq", "UPDATE job SET priority = 1 WHERE id = 2")
    run_sync(fleet, "pinned")
    check_equal(
        fleet.query_rows("pinned", "SELECT reason FROM syncline_quarantine"), [("schema_version",)], "quarantine"
    )


run_scenario(update_deleted_row)
