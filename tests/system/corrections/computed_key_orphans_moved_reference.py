#!/usr/bin/env python3
"""A job that a late edit moves to a duplicate customer keeps its client in a copy under min(id) (P12, L1).

Trigger: the laptop moves a job to the duplicate and deletes the first customer. The client keeps its published key, and
the rebuilt job has the duplicate's. The control's file copies `id` without an aggregate.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.migrations import count_listed_edits, query_plain_sqlite, wait_for_corrections
from fleet import HEADQUARTERS, Fleet, check_true, run_scenario

SCHEMA_SQL = """
CREATE TABLE customer(id INTEGER PRIMARY KEY, name TEXT);
CREATE TABLE job(id INTEGER PRIMARY KEY, customer_id INTEGER REFERENCES customer);
INSERT INTO customer VALUES (1, 'Acme'), (2, 'Baker'), (7, 'Baker');
INSERT INTO job VALUES (1, 1), (2, 2);
"""
EDIT_SQL = "UPDATE job SET customer_id = 7 WHERE id = 2; DELETE FROM customer WHERE id = 2"
QUERY = "SELECT job.id, name FROM job LEFT JOIN client ON client.id = client_id ORDER BY 1"
MIGRATION_TEMPLATE = """
CREATE TABLE client(id INTEGER PRIMARY KEY, name TEXT);
INSERT INTO client {select};
CREATE TABLE new_job(id INTEGER PRIMARY KEY, client_id INTEGER REFERENCES client);
INSERT INTO new_job SELECT id, customer_id FROM job;
DROP TABLE job;
ALTER TABLE new_job RENAME TO job;
"""
GROUP_SQL = "SELECT min(id), name FROM customer GROUP BY name"
CONTROL_SQL = "SELECT id, name FROM customer"


def merge_customers_offline(fleet: Fleet, is_control: bool) -> None:
    migrations = [MIGRATION_TEMPLATE.format(select=CONTROL_SQL if is_control else GROUP_SQL)]
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("ana")
    fleet.execute_sql("ana", EDIT_SQL)
    for sql in migrations:
        fleet.publish_migration(sql)
    fleet.sync_device("ana")
    wait_for_corrections(fleet, "ana")
    fleet.sync_all()

    expected_rows = query_plain_sqlite([SCHEMA_SQL, EDIT_SQL, *migrations], QUERY)
    for site in "ana", HEADQUARTERS:
        rows, listed_count = fleet.query_rows(site, QUERY), count_listed_edits(fleet, site)
        check_true(
            (rows, listed_count) == (expected_rows, 0), f"{site=} has {rows=}, {listed_count=}; {expected_rows=}"
        )


run_scenario(merge_customers_offline)
