#!/usr/bin/env python3
"""A row that a late REPLACE revives has the values of a corrected migration (P12, M2, B6).

Trigger: Ben, on the new schema, deletes jobs 11 and 13. Ana, offline on the old one, later saves both with REPLACE, which
wins. Headquarters gets the DELETE of job 11 before its correction, and that of job 13 after it. In the control Ben deletes
other jobs.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.migrations import count_listed_edits, wait_for_corrections
from fleet import HEADQUARTERS, Fleet, check_equal, run_scenario

SCHEMA_SQL = """
CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT, hours INTEGER);
INSERT INTO job VALUES (11, 'done', 1), (12, 'open', 0), (13, 'open', 1), (14, 'open', 0);
"""
MIGRATION_SQL = """
CREATE TABLE state(id INTEGER PRIMARY KEY, code TEXT UNIQUE);
INSERT INTO state(code) SELECT DISTINCT state FROM job;
ALTER TABLE job ADD state_id INTEGER REFERENCES state;
UPDATE job SET state_id = (SELECT id FROM state WHERE code = job.state);
ALTER TABLE job DROP state;
"""
QUERY = "SELECT code, hours FROM job LEFT JOIN state ON state.id = state_id WHERE job.id IN (11, 13)"
EXPECTED_ROWS = [("done", 8), ("done", 9)]
REVIEW_TIMEOUT_S = 120


def save_deleted_job(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("ana", "ben")
    fleet.publish_migration(MIGRATION_SQL)
    fleet.sync_device("ben")
    fleet.execute_sql("ben", f"DELETE FROM job WHERE id = {12 if is_control else 11}")
    fleet.sync_device("ben")
    fleet.execute_sql("ben", f"DELETE FROM job WHERE id = {14 if is_control else 13}")
    fleet.execute_sql("ana", "REPLACE INTO job VALUES (11, 'done', 8), (13, 'done', 9)")
    for site in "ana", "ben":
        fleet.sync_device(site)
        wait_for_corrections(fleet, site)
    deadline = time.monotonic() + REVIEW_TIMEOUT_S
    while fleet.query_rows(HEADQUARTERS, QUERY) != EXPECTED_ROWS and time.monotonic() < deadline:
        time.sleep(0.5)
    check_equal(fleet.query_rows(HEADQUARTERS, QUERY), EXPECTED_ROWS, "the revived jobs at headquarters")
    fleet.sync_all()
    fleet.check_all_devices(QUERY, EXPECTED_ROWS)
    check_equal(count_listed_edits(fleet, "ana"), 0, "the listed edits of site=ana")


run_scenario(save_deleted_job)
