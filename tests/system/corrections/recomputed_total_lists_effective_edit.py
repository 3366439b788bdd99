#!/usr/bin/env python3
"""P12, R2: a late edit whose values all show is not listed as `missed_migration`.

Version 2 backfills the totals of jobs from their lines. A laptop on version 1 inserts a line. Trigger: version 3
computes the totals again, with tax. In the control it creates an index.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario
from support.migrations import list_dropped_values, query_plain_sqlite, wait_for_corrections, write_migration

SCHEMA_SQL = """
CREATE TABLE job(id INTEGER PRIMARY KEY);
CREATE TABLE line(id INTEGER PRIMARY KEY, job_id INTEGER REFERENCES job, cents INTEGER);
INSERT INTO job VALUES (1);
INSERT INTO line VALUES (1, 1, 100);
"""
EDIT_SQL = "INSERT INTO line VALUES (2, 1, 50);"
VERSION_2_SQL = """
ALTER TABLE job ADD total INTEGER;
UPDATE job SET total = (SELECT sum(cents) FROM line WHERE job_id = job.id);
"""
RECOMPUTATION_SQL = "UPDATE job SET total = (SELECT sum(cents) * 120 / 100 FROM line WHERE job_id = job.id);"
QUERY = "SELECT * FROM job JOIN line ON job_id = job.id ORDER BY line.id"


def recompute_totals(fleet: Fleet, is_control: bool) -> None:
    version_3_sql = "CREATE INDEX line_job ON line(job_id);" if is_control else RECOMPUTATION_SQL
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("ana")
    write_migration(fleet, VERSION_2_SQL)
    fleet.publish_migration(version_3_sql)
    fleet.execute_sql("ana", EDIT_SQL)
    fleet.sync_device("ana")
    wait_for_corrections(fleet, "ana")
    fleet.sync_all()

    fleet.check_all_devices(QUERY, query_plain_sqlite([SCHEMA_SQL, EDIT_SQL, VERSION_2_SQL, version_3_sql], QUERY))
    entries = [(entry["reason"], entry["table"], entry["values"]) for entry in list_dropped_values(fleet, "ana")]
    check_equal(entries, [], "the listed edits of site=ana")


run_scenario(recompute_totals)
