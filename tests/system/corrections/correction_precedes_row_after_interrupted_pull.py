#!/usr/bin/env python3
"""P6, O2: a laptop whose own correction arrives within its pull commits no other correction before its transaction.

Version 2 gives each job an invoice, and Ana's local trigger copies the job's state for each new invoice. Ana and Ben
insert a job on version 1, and Ben syncs first. Trigger: Ana lacks a photo that precedes the migration, and her link
fails during its download, after she has pushed her edit. In the control she has pulled the photo before.
"""

import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import HEADQUARTERS, Fleet, check_equal, run_scenario, wait_until
from support.depot_links import Proxy, RateLimit
from support.migrations import wait_for_corrections

SCHEMA_SQL = """
CREATE TABLE photo(id INTEGER PRIMARY KEY, data BLOB);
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
INVOICE_QUERY = "SELECT count(*) FROM invoice WHERE job_id = 3"


def migrate_after_interrupted_pull(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("ana", "ben")
    fleet.execute_sql("ana", LOCAL_SQL)
    fleet.execute_sql("ben", "INSERT INTO photo VALUES (1, randomblob(1000000))")
    fleet.sync_device("ben")
    wait_for_corrections(fleet, "ben")
    if is_control:
        fleet.sync_device("ana")
    fleet.publish_migration("INSERT INTO invoice SELECT id FROM job;")
    fleet.execute_sql("ben", "INSERT INTO job VALUES (2, 'urgent')")
    fleet.sync_device("ben")
    wait_for_corrections(fleet, "ben")
    fleet.execute_sql("ana", "INSERT INTO job VALUES (3, 'urgent')")
    if not is_control:
        proxy = Proxy(fleet.addresses[HEADQUARTERS], download=RateLimit(10_000))
        with ThreadPoolExecutor(1) as executor:
            executor.submit(fleet.run_command, "sync", "ana", "--depot", proxy.address, expected_code=None)
            wait_until(lambda: fleet.query_rows(HEADQUARTERS, INVOICE_QUERY) == [(1,)], "ana's edit is corrected")
            proxy.is_accepting = False
            proxy.close_connections()
    fleet.sync_device("ana")
    wait_for_corrections(fleet, "ana")
    fleet.sync_device("ana")

    rows = fleet.query_rows("ana", "SELECT job_id, state FROM local_invoice ORDER BY job_id")
    check_equal(rows, [(1, "new"), (2, "urgent"), (3, "urgent")], "local_invoice of site=ana")


run_scenario(migrate_after_interrupted_pull)
