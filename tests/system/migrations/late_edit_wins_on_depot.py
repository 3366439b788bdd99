#!/usr/bin/env python3
"""P2: a late edit must not show over a later value, even briefly, on a depot with corrupt row clocks."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from migrations.late_edit_wins_without_clock_block import AUDIT_SQL
from support.row_history import stop_server, sync_until_note
from fleet import Fleet, check_true, run_scenario, wait_until
from support.clocks import JOB_SCHEMA_SQL
from support.sync_processes import try_sync


def merge_on_damaged_depot(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    fleet.add_devices("a", "late")
    fleet.execute_sql("late", "UPDATE job SET note = 'earlier' WHERE id = 1; INSERT INTO job(id) VALUES (99)")
    fleet.execute_sql("hq", "UPDATE job SET note = 'later' WHERE id = 1")
    sync_until_note(fleet, "a", "later")
    stop_server(fleet, "hq")
    fleet.execute_sql("hq", AUDIT_SQL)
    if not is_control:  # The trigger, in place of a damaged sector.
        fleet.execute_sql("hq", "UPDATE _syncline_clock_block SET block = zeroblob(length(block))")
    fleet.start_server("hq")
    try_sync(fleet, "late")
    wait_until(lambda: fleet.query_rows("hq", "SELECT 1 FROM job WHERE id = 99"), "hq merges the late edits")
    notes = fleet.query_rows("hq", "SELECT note FROM local_audit")
    check_true(("earlier",) not in notes, f"hq has shown notes={notes}")


run_scenario(merge_on_damaged_depot)
