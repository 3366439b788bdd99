#!/usr/bin/env python3
"""P6, O2: a laptop that migrates with its own correction commits no other correction before its late transaction.

Version 2 gives each job an invoice, and Ana's local trigger copies the job's state for each new invoice. Ana and Ben
insert a job on version 1, and Ben syncs first. Trigger: an edit of another region precedes the migration, so Ana's
migration awaits the end of her pull. In the control that edit is absent.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario
from support.migrations import wait_for_corrections
from support.partitions import start_regional_fleet

INVOICE_SQL = "CREATE TABLE invoice(region TEXT NOT NULL, job_id INTEGER NOT NULL, PRIMARY KEY(region, job_id));"
FILL_SQL = "INSERT INTO invoice SELECT region, id FROM job;"
LOCAL_SQL = """
CREATE TABLE local_invoice(job_id INTEGER PRIMARY KEY, state TEXT);
CREATE TRIGGER local_invoice_insert AFTER INSERT ON invoice BEGIN
  INSERT INTO local_invoice VALUES (new.job_id, (SELECT state FROM job WHERE region = new.region AND id = new.job_id));
END;
"""


def migrate_with_two_corrections(fleet: Fleet, is_control: bool) -> None:
    start_regional_fleet(fleet, ana="northland", ben="northland", cy="southland")
    fleet.publish_migration(INVOICE_SQL)
    for site in "ana", "ben", "cy":
        fleet.run_command("join", site, "--credentials", fleet.root / f"{site}.credentials")
    fleet.execute_sql("ana", LOCAL_SQL)
    if not is_control:
        fleet.execute_sql("cy", "UPDATE job SET state = 'done'")
        fleet.sync_device("cy")
        wait_for_corrections(fleet, "cy")
    fleet.publish_migration(FILL_SQL)
    for job_id, site in (2, "ben"), (3, "ana"):
        fleet.execute_sql(site, f"INSERT INTO job VALUES ('northland', {job_id}, 'urgent')")
        fleet.sync_device(site)
        wait_for_corrections(fleet, site)
    fleet.sync_device("ana")

    rows = fleet.query_rows("ana", "SELECT job_id, state FROM local_invoice ORDER BY job_id")
    check_equal(rows, [(1, "new"), (2, "urgent"), (3, "urgent")], "local_invoice of site=ana")


run_scenario(migrate_with_two_corrections)
