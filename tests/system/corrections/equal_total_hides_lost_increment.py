#!/usr/bin/env python3
"""A late edit whose correction yields to a total that the new schema has written is listed (L2, L4, P12).

Trigger: the file backfills customer.job_count and creates the trigger that maintains it. Ana adds one job on version 1,
and Ben one on version 2. In the control Ben adds two, so that his count differs from that of the correction.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.migrations import count_listed_edits, wait_for_corrections
from fleet import HEADQUARTERS, Fleet, check_true, run_scenario

SCHEMA_SQL = """
CREATE TABLE customer(id INTEGER PRIMARY KEY, name TEXT);
CREATE TABLE job(id INTEGER PRIMARY KEY, customer_id INTEGER REFERENCES customer);
INSERT INTO customer VALUES (1, 'Acme');
INSERT INTO job VALUES (1, 1);
"""
MIGRATION_SQL = """
ALTER TABLE customer ADD job_count INTEGER NOT NULL DEFAULT 0;
UPDATE customer SET job_count = (SELECT count(*) FROM job WHERE customer_id = customer.id);
CREATE TRIGGER count_job AFTER INSERT ON job BEGIN
  UPDATE customer SET job_count = job_count + 1 WHERE id = new.customer_id;
END;
"""
INSERT_SQL = "INSERT INTO job(customer_id) VALUES (1);"


def insert_jobs_on_both_versions(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("ana", "ben")
    fleet.execute_sql("ana", INSERT_SQL)
    fleet.publish_migration(MIGRATION_SQL)
    fleet.sync_device("ben")
    fleet.execute_sql("ben", INSERT_SQL * (2 if is_control else 1))
    fleet.sync_device("ben")
    for _ in range(4):
        fleet.sync_device("ana")
        wait_for_corrections(fleet, "ana")
    fleet.sync_all()
    [(job_count, row_count)] = fleet.query_rows("ana", "SELECT job_count, (SELECT count(*) FROM job) FROM customer")
    listed_counts = {site: count_listed_edits(fleet, site) for site in (HEADQUARTERS, "ana", "ben")}
    check_true(
        job_count == row_count or any(listed_counts.values()),
        f"job_count={job_count} differs from row_count={row_count}, and listed_counts={listed_counts}",
    )


run_scenario(insert_jobs_on_both_versions)
