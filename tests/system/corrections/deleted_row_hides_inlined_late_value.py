#!/usr/bin/env python3
"""A late value is listed for its author if the new schema has deleted the row into which the file moves it (P9, L4).

Trigger: the file moves job_note.body into job.note. Ben deletes the job on version 2, while Ana edits its note on
version 1. In the control Ben overwrites the note instead.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.migrations import wait_for_corrections
from fleet import Fleet, check_true, run_scenario

SCHEMA_SQL = """
CREATE TABLE job(id INTEGER PRIMARY KEY, title TEXT);
CREATE TABLE job_note(job_id INTEGER PRIMARY KEY REFERENCES job ON DELETE CASCADE, body TEXT);
INSERT INTO job VALUES (1, 'pump');
INSERT INTO job_note VALUES (1, 'seed');
"""
MIGRATION_SQL = """
ALTER TABLE job ADD note TEXT;
UPDATE job SET note = (SELECT body FROM job_note WHERE job_id = job.id);
DROP TABLE job_note;
"""


def delete_target_row(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("ana", "ben")
    fleet.publish_migration(MIGRATION_SQL)
    fleet.sync_device("ben")
    fleet.execute_sql("ben", "UPDATE job SET note = 'final'" if is_control else "DELETE FROM job")
    fleet.sync_device("ben")
    fleet.execute_sql("ana", "UPDATE job_note SET body = 'gas leak'")
    for _ in range(4):
        fleet.sync_device("ana")
        wait_for_corrections(fleet, "ana")
    review = fleet.run_command("review", "ana", "--json").stdout
    check_true("gas leak" in review, f"review of Ana's laptop lacks her lost value: {review}")


run_scenario(delete_target_row)
