#!/usr/bin/env python3
"""A row that a late REPLACE revives has the values of a corrected migration, or its author lists them (P12, M2, B6).

Trigger: Ben, on the new schema, deletes job 11. Ana, offline on the old one, later saves it with REPLACE, which wins. In
the control Ben deletes another job.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.migrations import count_listed_edits, wait_for_corrections
from fleet import Fleet, check_true, run_scenario

SCHEMA_SQL = """
CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT, hours INTEGER);
INSERT INTO job VALUES (11, 'done', 1), (12, 'open', 0);
"""
MIGRATION_SQL = """
CREATE TABLE state(id INTEGER PRIMARY KEY, code TEXT UNIQUE);
INSERT INTO state(code) SELECT DISTINCT state FROM job;
ALTER TABLE job ADD state_id INTEGER REFERENCES state;
UPDATE job SET state_id = (SELECT id FROM state WHERE code = job.state);
ALTER TABLE job DROP state;
"""
QUERY = "SELECT code, hours FROM job LEFT JOIN state ON state.id = state_id WHERE job.id = 11"
REVIEW_DELAY_S = 5


def save_deleted_job(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("ana", "ben")
    fleet.publish_migration(MIGRATION_SQL)
    fleet.sync_device("ben")
    fleet.execute_sql("ben", f"DELETE FROM job WHERE id = {12 if is_control else 11}")
    fleet.sync_device("ben")
    fleet.execute_sql("ana", "REPLACE INTO job VALUES (11, 'done', 8)")
    fleet.sync_device("ana")
    wait_for_corrections(fleet, "ana")
    time.sleep(REVIEW_DELAY_S)
    fleet.sync_all()

    rows, listed_count = fleet.query_rows("ana", QUERY), count_listed_edits(fleet, "ana")
    check_true(
        rows in ([], [("done", 8)]) or listed_count > 0, f"site=ana saved ('done', 8), and has {rows=}, {listed_count=}"
    )


run_scenario(save_deleted_job)
