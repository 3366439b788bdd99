#!/usr/bin/env python3
"""L2, R2: a late INSERT whose whole result shows is not listed as `missed_migration`.

Version 2 copies the customer's region to the job. Version 3 computes a label from it and the state, and drops both. The control keeps them.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario
from support.migrations import list_dropped_values, query_plain_sqlite, wait_for_corrections

SCHEMA_SQL = """
CREATE TABLE customer(id INTEGER PRIMARY KEY, region TEXT);
CREATE TABLE job(id INTEGER PRIMARY KEY, customer_id INTEGER REFERENCES customer, state TEXT);
INSERT INTO customer VALUES (1, 'north');
INSERT INTO job VALUES (1, 1, 'new');
"""
REGION_SQL = (
    "ALTER TABLE job ADD region TEXT; UPDATE job SET region = (SELECT region FROM customer WHERE id = customer_id);"
)
LABEL_SQL = "ALTER TABLE job ADD label TEXT; UPDATE job SET label = region || '/' || state;"
DROP_SQL = "ALTER TABLE job DROP region; ALTER TABLE job DROP state;"
LATE_SQL = "INSERT INTO job VALUES (2, 1, 'done');"
QUERY = "SELECT id, label FROM job"


def insert_before_two_versions(fleet: Fleet, is_control: bool) -> None:
    files = [REGION_SQL, LABEL_SQL + ("" if is_control else DROP_SQL)]
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("ana")
    for sql in files:
        fleet.publish_migration(sql)
    fleet.execute_sql("ana", LATE_SQL)
    fleet.sync_device("ana")
    wait_for_corrections(fleet, "ana")
    fleet.sync_all()

    fleet.check_all_devices(QUERY, query_plain_sqlite([SCHEMA_SQL, LATE_SQL, *files], QUERY))
    for site in "ana", "hq":
        entries = [(entry["reason"], entry["key"]) for entry in list_dropped_values(fleet, site)]
        check_equal(entries, [], f"the list of {site}, although the rows equal plain SQLite's")


run_scenario(insert_before_two_versions)
