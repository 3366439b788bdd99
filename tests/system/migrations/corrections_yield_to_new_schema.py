#!/usr/bin/env python3
"""A correction wins over late edits of any date, and destroys or duplicates no work on the new schema.

Trigger: the migrated laptop syncs only after headquarters has sent the correction. The control syncs it first.
"""

import json
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.migrations import wait_for_corrections
from fleet import HEADQUARTERS, Fleet, check_equal, check_true, run_scenario, wait_until

SCHEMA_SQL = """
CREATE TABLE customer(id INTEGER PRIMARY KEY, address TEXT);
CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT, note TEXT);
CREATE TABLE item(id INTEGER PRIMARY KEY, job_id INTEGER REFERENCES job, price INTEGER);
INSERT INTO customer VALUES (1, NULL);
INSERT INTO job(id, state) VALUES (11, 'new'), (12, 'new'), (13, 'new');
INSERT INTO item VALUES (21, 13, 5);
"""
MIGRATION_SQL = """
DELETE FROM job WHERE state = 'cancelled';
CREATE TABLE state(id INTEGER PRIMARY KEY, code TEXT UNIQUE);
INSERT INTO state(code) SELECT DISTINCT state FROM job; ALTER TABLE job ADD state_id INTEGER REFERENCES state;
UPDATE job SET state_id = (SELECT id FROM state WHERE code = job.state);
CREATE TABLE site(id INTEGER PRIMARY KEY, customer_id INTEGER REFERENCES customer ON DELETE CASCADE, address TEXT);
INSERT INTO site(customer_id, address) SELECT id, address FROM customer WHERE address NOT NULL;
ALTER TABLE job ADD total INTEGER; UPDATE job SET total = (SELECT sum(price) FROM item WHERE job_id = job.id);
"""
LATE_SQL = """
UPDATE customer SET address = 'Hill Road'; UPDATE job SET state = iif(id = 11, 'cancelled', 'paused') WHERE id < 13;
INSERT INTO job(id, state) VALUES (14, 'cancelled'); INSERT INTO item VALUES (22, 13, 6), (23, 12, 7);
"""
NEW_SCHEMA_SQL = """
DELETE FROM customer; UPDATE job SET note = 'called' WHERE id = 11;
INSERT INTO state VALUES (7, 'paused'); UPDATE job SET state_id = 7, total = total + 100 WHERE id = 13;
"""
QUERY = """
SELECT id, note, state_id, total, (SELECT count(*) FROM state), (SELECT count(*) FROM site) FROM job ORDER BY 1"""
EXPECTED_ROWS = [(11, "called", 1, None, 2, 0), (12, None, 7, 7, 2, 0), (13, None, 7, 105, 2, 0)]
EXPECTED_KEYS = {1, 11, 14, 22}


def list_missed_keys(fleet: Fleet, site: str) -> set[int]:
    entries = json.loads(fleet.run_command("quarantine", site, "--json").stdout)["dropped_values"]
    return {entry["key"][0] for entry in entries}


def correct_late_edits(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("late", "migrated")
    fleet.publish_migration(MIGRATION_SQL)
    fleet.sync_device("migrated")
    fleet.execute_sql("migrated", NEW_SCHEMA_SQL)
    fleet.execute_sql("late", LATE_SQL)
    for site in ("migrated", "late") if is_control else ("late", "migrated"):
        fleet.sync_device(site)
        wait_for_corrections(fleet, site)
    wait_until(lambda: fleet.query_rows(HEADQUARTERS, QUERY) == EXPECTED_ROWS, "the correction has yielded", 600)

    def has_received_result() -> bool:
        fleet.sync_device("late")
        return fleet.query_rows("late", QUERY) == EXPECTED_ROWS and list_missed_keys(fleet, "late") >= EXPECTED_KEYS

    wait_until(has_received_result, "the author has the rows and the list", 600)
    fleet.sync_device("migrated")
    fleet.check_all_devices(QUERY, EXPECTED_ROWS)
    check_equal(list_missed_keys(fleet, "late"), EXPECTED_KEYS, "the listed keys")
    check_true("missed_migration" in str(fleet.get_status("late")["warnings"]), "the author's status warns")


run_scenario(correct_late_edits)
