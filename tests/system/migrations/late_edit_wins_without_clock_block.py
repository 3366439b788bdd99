#!/usr/bin/env python3
"""P2: a late edit must not show over a later value, even briefly, while a block of row clocks is corrupt."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.row_history import sync_until_note
from fleet import Fleet, check_equal, check_true, run_scenario
from support.clocks import JOB_SCHEMA_SQL, NOTE_SQL
from support.sync_processes import try_sync


AUDIT_SQL = """
CREATE TABLE local_audit(note TEXT);
CREATE TRIGGER local_audit_job AFTER UPDATE ON job BEGIN INSERT INTO local_audit VALUES (NEW.note); END;
"""


def merge_beside_corrupt_block(fleet: Fleet, is_control: bool, is_pinned: bool = False) -> None:
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    fleet.add_devices("a", "late")
    fleet.execute_sql("late", "UPDATE job SET note = 'earlier' WHERE id = 1")
    fleet.execute_sql("hq", "UPDATE job SET note = 'later' WHERE id = 1")
    sync_until_note(fleet, "a", "later")
    fleet.sync_device("late")
    fleet.execute_sql("a", AUDIT_SQL)
    if is_pinned:
        fleet.run_command("pin", "a", "1")
        fleet.publish_migration("CREATE TABLE extra(id INTEGER PRIMARY KEY)")
    if not is_control:  # The trigger, in place of a damaged sector.
        fleet.execute_sql("a", "UPDATE _syncline_clock_block SET block = zeroblob(length(block))")
    for command in "sync", "compare", "sync":
        fleet.run_command(command, "a", expected_code=None)
    notes = fleet.query_rows("a", "SELECT note FROM local_audit")
    check_true(("earlier",) not in notes, f"a has shown notes={notes}")
    check_equal(
        (try_sync(fleet, "a").returncode, fleet.query_rows("a", NOTE_SQL)), (0, [("later",)]), "exit code and note"
    )


if __name__ == "__main__":
    run_scenario(merge_beside_corrupt_block)
