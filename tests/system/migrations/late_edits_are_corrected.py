#!/usr/bin/env python3
"""Offline work goes through five everyday migrations as in plain SQLite, and nothing is listed.

Trigger: the laptop syncs only after the migrations, through a depot, and headquarters is restored meanwhile: first from
a backup that precedes the migrations, then over its directory from one that has their shadows. The control syncs first.
"""

import shutil
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.migrations import count_listed_edits, query_plain_sqlite, wait_for_corrections
from fleet import HEADQUARTERS, Fleet, check_equal, run_scenario

SCHEMA_SQL = """
CREATE TABLE customer(id INTEGER PRIMARY KEY, address TEXT, region TEXT);
CREATE TABLE job(id INTEGER PRIMARY KEY, customer_id INTEGER REFERENCES customer, state TEXT, updated_at TEXT);
CREATE TABLE item(id INTEGER PRIMARY KEY, job_id INTEGER REFERENCES job, price REAL);
CREATE TRIGGER job_updated_at AFTER UPDATE ON job BEGIN
  UPDATE job SET updated_at = CURRENT_TIMESTAMP WHERE id = new.id;
END;
INSERT INTO customer VALUES (1, 'Old Street', 'north');
INSERT INTO job VALUES (1, 1, 'new', '2020-01-01');
INSERT INTO item VALUES (1, 1, 5);
"""
EDITS_BY_SITE = {
    "first": """
        UPDATE job SET state = 'done'; UPDATE customer SET address = 'New Street', region = 'south';
        INSERT INTO item VALUES (2, 1, 6.25);""",
    "second": """
        INSERT INTO customer VALUES (2, 'Hill Road', 'west'); INSERT INTO job VALUES (2, 2, 'done', NULL);
        INSERT INTO item VALUES (3, 2, 1), (4, 1, 2);""",
}
MIGRATIONS = [
    """CREATE TABLE state(id INTEGER PRIMARY KEY, code TEXT UNIQUE);
    INSERT INTO state(code) SELECT DISTINCT state FROM job; ALTER TABLE job ADD state_id INTEGER REFERENCES state;
    UPDATE job SET state_id = (SELECT id FROM state WHERE code = job.state); ALTER TABLE job DROP state;""",
    """CREATE TABLE site(id INTEGER PRIMARY KEY, customer_id INTEGER REFERENCES customer, address TEXT);
    INSERT INTO site(customer_id, address) SELECT id, address FROM customer; ALTER TABLE customer DROP address;""",
    "ALTER TABLE job ADD total REAL; UPDATE job SET total = (SELECT sum(price) FROM item WHERE job_id = job.id);",
    "ALTER TABLE job ADD region TEXT; UPDATE job SET region = (SELECT region FROM customer WHERE id = customer_id);",
    "ALTER TABLE job ADD uuid TEXT; UPDATE job SET uuid = lower(hex(randomblob(16)));",
]
QUERY = """
SELECT job.id, code, address, total, region, length(uuid), updated_at > '2021', (SELECT count(*) FROM site)
FROM job LEFT JOIN state ON state.id = state_id LEFT JOIN site USING (customer_id) ORDER BY 1"""


def restore_headquarters(fleet: Fleet, backup_name: str, keeps_directory: bool) -> None:
    fleet.kill_server(HEADQUARTERS)
    if not keeps_directory:
        shutil.rmtree(fleet.root / HEADQUARTERS)
    fleet.run_command("restore", HEADQUARTERS, fleet.root / backup_name)
    fleet.start_server(HEADQUARTERS)


def correct_late_edits(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_depot("depot")
    fleet.add_devices(*EDITS_BY_SITE)
    fleet.run_command("backup", HEADQUARTERS, fleet.root / "early.backup")
    for site, sql in EDITS_BY_SITE.items():
        fleet.execute_sql(site, sql)
    if is_control:
        fleet.sync_all()
    for sql in MIGRATIONS:
        fleet.publish_migration(sql)
    fleet.run_command("backup", HEADQUARTERS, fleet.root / "late.backup")

    for site, backup_name in zip(EDITS_BY_SITE, ("early.backup", "late.backup")):
        fleet.sync_device(site, "depot")
        wait_for_corrections(fleet, site)
        restore_headquarters(fleet, backup_name, keeps_directory=site == "second")
        wait_for_corrections(fleet, site)

    fleet.sync_all()
    fleet.check_all_devices(QUERY, query_plain_sqlite([SCHEMA_SQL, *EDITS_BY_SITE.values(), *MIGRATIONS], QUERY))
    for site in fleet.devices:
        check_equal(count_listed_edits(fleet, site), 0, f"the entries of {site}")
    check_equal(fleet.get_status(HEADQUARTERS)["warnings"], [], "the warnings of headquarters")


run_scenario(correct_late_edits)
