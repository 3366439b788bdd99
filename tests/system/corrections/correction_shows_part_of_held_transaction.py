#!/usr/bin/env python3
"""P6, B3: a late transaction appears whole on a migrated site, including the rows that its correction writes.

Version 2 moves job.note to job_note. Ana inserts a job with a note and a part on version 1. Trigger: version 3 is a
second corrected file, which reads the parts and takes seconds to run. In the control it only creates an index.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import HEADQUARTERS, Fleet, check_equal, run_scenario, wait_until
from support.migrations import VERSION_QUERY

SCHEMA_SQL = """
CREATE TABLE job(id INTEGER PRIMARY KEY, note TEXT);
CREATE TABLE part(id INTEGER PRIMARY KEY, job_id INTEGER REFERENCES job(id), price INTEGER);
INSERT INTO job VALUES (1, NULL);
INSERT INTO part VALUES (1, 1, 10);
"""
MOVE_SQL = """
CREATE TABLE job_note(job_id INTEGER PRIMARY KEY REFERENCES job(id), body TEXT);
INSERT INTO job_note SELECT id, note FROM job WHERE note NOT NULL;
ALTER TABLE job DROP note;
"""
# The recursive query takes the place of a large table.
SUMMARY_SQL = """
CREATE TABLE summary(id INTEGER PRIMARY KEY, total INTEGER);
INSERT INTO summary SELECT 1, sum(price) + (
  WITH RECURSIVE series(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series WHERE n < 10000000)
  SELECT min(n) * count(n) - max(n) FROM series) FROM part;
"""
LATE_SQL = "BEGIN; INSERT INTO job VALUES (2, 'gas leak'); INSERT INTO part VALUES (2, 2, 30); COMMIT;"
ROW_COUNT_QUERY = """
SELECT (SELECT count(*) FROM job WHERE id = 2), (SELECT count(*) FROM part WHERE id = 2),
  (SELECT count(*) FROM job_note WHERE job_id = 2)"""


def read_during_corrections(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_depot("north")
    fleet.add_devices("ana", "ben")
    fleet.publish_migration(MOVE_SQL)
    fleet.publish_migration("CREATE INDEX part_job ON part(job_id);" if is_control else SUMMARY_SQL)
    wait_until(lambda: fleet.query_rows("north", VERSION_QUERY) == [(3,)], "north migrates")
    fleet.sync_device("ben", "north")
    fleet.run_command("pin", "ana", 1)
    fleet.execute_sql("ana", LATE_SQL)
    fleet.sync_device("ana", "north")

    wait_until(lambda: fleet.query_rows("north", ROW_COUNT_QUERY) != [(0, 0, 0)], "north shows a row of ana", 120)
    fleet.kill_server(HEADQUARTERS)
    fleet.run_command("sync", "ben", "--depot", fleet.addresses["north"], expected_code=None)

    for site in "ben", "north":
        check_equal(fleet.query_rows(site, ROW_COUNT_QUERY), [(1, 1, 1)], f"job, part and note counts of {site=}")


run_scenario(read_during_corrections)
