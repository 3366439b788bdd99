#!/usr/bin/env python3
"""P1: an unsent edit that a changed column type withholds must reach the fleet after `restore` over its laptop."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.row_history import create_backup
from fleet import Fleet, check_equal, run_scenario
from support.clocks import JOB_SCHEMA_SQL, NOTE_SQL, PHOTO_SCHEMA_SQL


def restore_over_drift(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SCHEMA_SQL + PHOTO_SCHEMA_SQL)
    fleet.add_devices("a", "b")
    create_backup(fleet, "a")
    fleet.execute_sql("a", "UPDATE job SET note = 'unsent' WHERE id = 1")
    if not is_control:  # The trigger.
        fleet.execute_sql(
            "a",
            "PRAGMA legacy_alter_table = ON; CREATE TABLE copy(id INTEGER PRIMARY KEY, note INTEGER);"
            "INSERT INTO copy SELECT * FROM job; DROP TABLE job; ALTER TABLE copy RENAME TO job;",
        )
    result = fleet.run_command("restore", "a", fleet.root / "a.backup", expected_code=None)
    fleet.run_command("repair", "a", expected_code=None)  # In case restore has refused.
    fleet.sync_all()
    check_equal(fleet.query_rows("b", NOTE_SQL), [("unsent",)], f"note at b ({result.stderr})")


run_scenario(restore_over_drift)
