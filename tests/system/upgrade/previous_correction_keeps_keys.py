#!/usr/bin/env python3
"""The rows of a file that release 0.4.0 has published and corrected keep their keys and random values (L3, U1).

Trigger: the fleet is upgraded between two corrections. The second one's edits change a joined row, the spelling of
a group and a key from min(id). In the control, this release does everything.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.clocks import stop_server
from support.migrations import count_listed_edits, query_plain_sqlite, wait_for_corrections
from fleet import HEADQUARTERS, LAUNCHER, Fleet, check_equal, get_previous_launcher, run_scenario

SCHEMA_SQL = """
CREATE TABLE customer(id INTEGER PRIMARY KEY, name TEXT);
CREATE TABLE job(id INTEGER PRIMARY KEY, customer_id INTEGER REFERENCES customer, worker TEXT, state TEXT);
INSERT INTO customer VALUES (1, 'Acme'), (2, 'Bolt');
INSERT INTO job VALUES (1, 1, 'Dora', 'open'), (2, 1, 'Emil', 'done'), (3, 2, 'Dora', 'open');
"""
MIGRATION_SQL = """
CREATE TABLE invoice(id INTEGER PRIMARY KEY, job_id REFERENCES job, recipient, token DEFAULT (hex(randomblob(8))));
INSERT INTO invoice(job_id, recipient) SELECT job.id, name FROM job JOIN customer ON customer.id = customer_id;
CREATE TABLE state(id INTEGER PRIMARY KEY, code TEXT);
INSERT INTO state(code) SELECT state FROM job GROUP BY state COLLATE NOCASE;
CREATE TABLE technician(id INTEGER PRIMARY KEY, name TEXT);
INSERT INTO technician SELECT min(id), worker FROM job GROUP BY worker;
ALTER TABLE job ADD technician_id INTEGER REFERENCES technician;
UPDATE job SET technician_id = (SELECT min(id) FROM job AS other WHERE other.worker = job.worker);
ALTER TABLE job DROP worker;
"""
FIRST_EDIT_SQL = "INSERT INTO job VALUES (4, 1, 'Finn', 'billed');"
SECOND_EDIT_SQL = "UPDATE job SET customer_id = 2; UPDATE job SET worker = 'Carl', state = 'OPEN' WHERE id = 1;"
KEY_QUERY = """
SELECT id, job_id || token FROM invoice UNION ALL SELECT id, lower(code) FROM state
UNION ALL SELECT id, name FROM technician WHERE name != 'Carl' ORDER BY 1, 2"""
JOB_QUERY = """
SELECT job.id, recipient, name FROM job JOIN invoice ON job_id = job.id JOIN technician ON technician.id = technician_id
ORDER BY 1"""


def upgrade_between_corrections(fleet: Fleet, is_control: bool) -> None:
    fleet.launcher = LAUNCHER if is_control else get_previous_launcher("0.4.0")
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("ana", "ben")
    fleet.execute_sql("ana", FIRST_EDIT_SQL)
    fleet.execute_sql("ben", SECOND_EDIT_SQL)
    fleet.publish_migration(MIGRATION_SQL)
    fleet.sync_device("ana")
    wait_for_corrections(fleet, "ana")
    published_keys = fleet.query_rows(HEADQUARTERS, KEY_QUERY)

    stop_server(fleet, HEADQUARTERS)
    fleet.launcher = LAUNCHER
    fleet.start_server(HEADQUARTERS)
    fleet.sync_device("ben")
    wait_for_corrections(fleet, "ben")
    fleet.sync_all()

    expected_rows = query_plain_sqlite([SCHEMA_SQL, SECOND_EDIT_SQL, FIRST_EDIT_SQL, MIGRATION_SQL], JOB_QUERY)
    for site in HEADQUARTERS, "ana", "ben":
        check_equal(fleet.query_rows(site, KEY_QUERY), published_keys, f"the keys and random values at {site=}")
        check_equal(fleet.query_rows(site, JOB_QUERY), expected_rows, f"the jobs at {site=}")
    check_equal(count_listed_edits(fleet, "ben"), 0, "the listed edits at site=ben")


run_scenario(upgrade_between_corrections)
