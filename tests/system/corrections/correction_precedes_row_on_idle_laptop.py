#!/usr/bin/env python3
"""P6, O2: a laptop without edits commits no correction before its late transaction.

Version 2 gives each job an invoice, and Ana's local trigger copies the job's state for each new invoice. Ben inserts a
job on version 1. Trigger: Ana pulls that edit together with a photo that precedes the migration. In the control she has
pulled the photo before.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario
from support.migrations import wait_for_corrections

SCHEMA_SQL = """
CREATE TABLE photo(id INTEGER PRIMARY KEY);
CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT);
CREATE TABLE invoice(job_id INTEGER PRIMARY KEY REFERENCES job);
INSERT INTO job VALUES (1, 'new');
"""
LOCAL_SQL = """
CREATE TABLE local_invoice(job_id INTEGER PRIMARY KEY, state TEXT);
CREATE TRIGGER local_invoice_insert AFTER INSERT ON invoice BEGIN
  INSERT INTO local_invoice VALUES (new.job_id, (SELECT state FROM job WHERE id = new.job_id));
END;
"""


def push_edit(fleet: Fleet, site: str, sql: str) -> None:
    fleet.execute_sql(site, sql)
    fleet.sync_device(site)
    wait_for_corrections(fleet, site)


def pull_late_edits(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("ana", "ben")
    fleet.execute_sql("ana", LOCAL_SQL)
    push_edit(fleet, "ben", "INSERT INTO photo VALUES (1)")
    if is_control:
        fleet.sync_device("ana")
    fleet.publish_migration("INSERT INTO invoice SELECT id FROM job;")
    push_edit(fleet, "ben", "INSERT INTO job VALUES (2, 'urgent')")
    fleet.sync_device("ana")

    rows = fleet.query_rows("ana", "SELECT job_id, state FROM local_invoice ORDER BY job_id")
    check_equal(rows, [(1, "new"), (2, "urgent")], "local_invoice of site=ana")


run_scenario(pull_late_edits)
