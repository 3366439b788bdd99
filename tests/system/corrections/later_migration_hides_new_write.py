#!/usr/bin/env python3
"""A correction yields to a write on the new schema, also after a later migration has moved that write (L4, P9, B1).

Version 2 deletes cancelled jobs and adds notes. Ben, on version 2, adds a note to job 11 and syncs. Ana, on version 1, has
cancelled that job offline. Trigger: version 3 moves the notes to a table of their own before Ana syncs. In the control
she syncs before version 3.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.migrations import count_listed_edits, wait_for_corrections
from fleet import Fleet, check_equal, run_scenario

SCHEMA_SQL = "CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT); INSERT INTO job VALUES (11, 'open'), (12, 'open');"
VERSION_2_SQL = "DELETE FROM job WHERE state = 'cancelled'; ALTER TABLE job ADD note TEXT;"
VERSION_3_SQL = """
CREATE TABLE note(id INTEGER PRIMARY KEY, job_id INTEGER REFERENCES job, text TEXT);
INSERT INTO note(job_id, text) SELECT id, note FROM job WHERE note IS NOT NULL;
ALTER TABLE job DROP note;
"""
REVIEW_DELAY_S = 10


def push_late_edit(fleet: Fleet) -> None:
    fleet.sync_device("ana")
    wait_for_corrections(fleet, "ana")


def move_note(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("ana", "ben")
    fleet.execute_sql("ana", "UPDATE job SET state = 'cancelled' WHERE id = 11")
    fleet.publish_migration(VERSION_2_SQL)
    fleet.sync_device("ben")
    fleet.execute_sql("ben", "UPDATE job SET note = 'replaced the pump' WHERE id = 11")
    fleet.sync_device("ben")
    if is_control:
        push_late_edit(fleet)
    fleet.publish_migration(VERSION_3_SQL)
    push_late_edit(fleet)
    time.sleep(REVIEW_DELAY_S)
    fleet.sync_all()

    outcome = (fleet.query_rows("ben", "SELECT id FROM job"), fleet.query_rows("ben", "SELECT job_id, text FROM note"))
    listed_count = count_listed_edits(fleet, "ben")
    check_equal(
        outcome, ([(11,), (12,)], [(11, "replaced the pump")]), f"the jobs and notes of site=ben, {listed_count=}"
    )


run_scenario(move_note)
