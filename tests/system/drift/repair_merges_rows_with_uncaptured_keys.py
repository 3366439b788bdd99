#!/usr/bin/env python3
"""Missed INSERTs of two laptops stay two rows, or `repair` exits with 1 (X6, A7, B1).

Trigger: an application rebuilds `job` on two laptops. Each then saves a job with an assigned key, and a line for it.
In the control only Ana's table is rebuilt.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario
from support.recovery import run_repair

SCHEMA_SQL = """
CREATE TABLE job(id INTEGER PRIMARY KEY, customer TEXT);
CREATE TABLE line(id INTEGER PRIMARY KEY, job_id INTEGER REFERENCES job(id), customer TEXT);
INSERT INTO job VALUES (1, 'first');
"""
REBUILD_SQL = """
PRAGMA legacy_alter_table = ON;
BEGIN;
CREATE TABLE new_job(id INTEGER PRIMARY KEY, customer TEXT);
INSERT INTO new_job SELECT * FROM job;
DROP TABLE job;
ALTER TABLE new_job RENAME TO job;
COMMIT;
"""
QUERY = "SELECT line.customer, job.customer FROM line JOIN job ON job.id = job_id ORDER BY 1"


def insert_jobs_without_capture(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("ben", "ana")
    for site in fleet.devices:
        if site == "ana" or not is_control:
            fleet.execute_sql(site, REBUILD_SQL)
        fleet.execute_sql(
            site,
            f"""INSERT INTO job(customer) VALUES ('{site}');
            INSERT INTO line(job_id, customer) VALUES (last_insert_rowid(), '{site}')""",
        )

    for site in fleet.devices:
        fleet.run_command("sync", site, expected_code=None)
        repair_result = run_repair(fleet, site, "another site has inserted a row with the same key")
        if repair_result.returncode != 0:
            return  # The operator is asked to decide.
        fleet.sync_device(site)
    fleet.sync_all()

    details = {"repair": repair_result.stdout, "conflict_count": fleet.get_status("ana")["conflict_count"]}
    expected_rows = [("ana", "ana"), ("ben", "ben")]
    check_equal(fleet.query_rows("ben", QUERY), expected_rows, f"the customers of each line and its job, {details}")


run_scenario(insert_jobs_without_capture)
