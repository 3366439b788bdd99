#!/usr/bin/env python3
"""SCHEMA-5: a file that copies a column into a local table and then clears it keeps the values, or is refused."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, run_scenario

ADD_COLUMN = "ALTER TABLE job ADD priority INT;"
MOVE_NOTES = """
CREATE TABLE local_note(job_id INTEGER PRIMARY KEY, note TEXT);
INSERT INTO local_note SELECT id, note FROM job;
UPDATE job SET note = NULL;
"""


def move_column_to_local_table(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(
        "CREATE TABLE job(id INTEGER PRIMARY KEY, note TEXT); INSERT INTO job VALUES (1, 'side gate');"
    )
    fleet.add_devices("a")
    (fleet.root / "migrations/V2__notes.sql").write_text(
        MOVE_NOTES + ADD_COLUMN if is_control else ADD_COLUMN + MOVE_NOTES
    )
    result = fleet.run_command(
        "migrate", "hq", fleet.root / "migrations", "--yes", expected_code=0 if is_control else None
    )
    fleet.sync_all()
    fleet.check_all_devices(f"SELECT note FROM {'local_note' if result.returncode == 0 else 'job'}", [("side gate",)])


run_scenario(move_column_to_local_table)
