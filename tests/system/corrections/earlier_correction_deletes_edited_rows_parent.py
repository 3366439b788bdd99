#!/usr/bin/env python3
"""A correction does not delete the parent of a row that the new schema has edited (L4).

Trigger: version 2 deletes cancelled jobs, and version 3 creates an invoice for each job. Ben marks the invoice of job 1
as paid on version 3, and Ana has cancelled that job on version 1. In the control both statements are in one file.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.migrations import wait_for_corrections
from fleet import HEADQUARTERS, Fleet, check_equal, run_scenario

SCHEMA_SQL = """
CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT);
INSERT INTO job VALUES (1, 'open'), (2, 'open');
"""
MIGRATIONS = [
    "DELETE FROM job WHERE state = 'cancelled';",
    """CREATE TABLE invoice(id INTEGER PRIMARY KEY, job_id INTEGER NOT NULL REFERENCES job, is_paid INTEGER DEFAULT 0);
    INSERT INTO invoice(job_id) SELECT id FROM job;""",
]
QUERY = "SELECT job_id, job.id FROM invoice LEFT JOIN job ON job.id = job_id WHERE is_paid"


def cancel_job_with_paid_invoice(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("ana", "ben")
    fleet.execute_sql("ana", "UPDATE job SET state = 'cancelled' WHERE id = 1")
    for sql in ["".join(MIGRATIONS)] if is_control else MIGRATIONS:
        fleet.publish_migration(sql)
    fleet.sync_device("ben")
    fleet.execute_sql("ben", "UPDATE invoice SET is_paid = 1 WHERE job_id = 1")
    fleet.sync_device("ben")
    for _ in range(3):
        fleet.sync_device("ana")
        wait_for_corrections(fleet, "ana")
    fleet.sync_all()
    for site in HEADQUARTERS, "ana", "ben":
        check_equal(fleet.query_rows(site, QUERY), [(1, 1)], f"job_id and job.id of the paid invoice at site={site}")


run_scenario(cancel_job_with_paid_invoice)
