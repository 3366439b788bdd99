#!/usr/bin/env python3
"""A correction deletes no row that a foreign key protects, nor the parent of an edited row (L4, L5, P12).

Trigger: the file deletes cancelled jobs. Ana has cancelled a job that has an invoice under ON DELETE RESTRICT, so plain
SQLite fails the file. Ben marks that invoice as paid on version 2. In the control the key has ON DELETE CASCADE.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.migrations import wait_for_corrections
from fleet import Fleet, run_scenario

SCHEMA_SQL = """
CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT);
CREATE TABLE invoice(id INTEGER PRIMARY KEY, job_id INTEGER NOT NULL REFERENCES job ON DELETE {action}, is_paid INTEGER);
INSERT INTO job VALUES (1, 'open'), (2, 'cancelled');
INSERT INTO invoice VALUES (1, 1, 0);
"""


def cancel_invoiced_job(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL.format(action="CASCADE" if is_control else "RESTRICT"))
    fleet.add_devices("ana", "ben")
    fleet.execute_sql("ana", "UPDATE job SET state = 'cancelled' WHERE id = 1")
    fleet.publish_migration("PRAGMA foreign_keys = ON; DELETE FROM job WHERE state = 'cancelled';")
    fleet.sync_device("ben")
    fleet.execute_sql("ben", "UPDATE invoice SET is_paid = 1")
    fleet.sync_device("ben")
    fleet.sync_device("ana")
    wait_for_corrections(fleet, "ana")
    fleet.sync_all()
    fleet.check_all_devices("SELECT is_paid, job.id FROM invoice LEFT JOIN job ON job.id = job_id", [(1, 1)])


run_scenario(cancel_invoiced_job)
