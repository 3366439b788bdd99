#!/usr/bin/env python3
"""O4: a firing below the instruction limit completes, also if its cascade reaches millions of local rows.

Trigger: one merge has the DELETEs of two jobs, so sync makes a trial run. The control deletes one job.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario

LOCAL_SQL = """
CREATE TABLE local_job(id INTEGER PRIMARY KEY);
CREATE TABLE local_reading(id INTEGER PRIMARY KEY, job_id INTEGER REFERENCES local_job ON DELETE CASCADE);
CREATE INDEX local_reading_job ON local_reading(job_id);
INSERT INTO local_job SELECT id FROM job;
WITH series(value) AS (SELECT 1 UNION ALL SELECT value + 1 FROM series WHERE value < 4000000)
INSERT INTO local_reading(job_id) SELECT 1 FROM series;
CREATE TRIGGER local_job_insert AFTER INSERT ON job BEGIN
  INSERT INTO local_job VALUES (new.id);
  INSERT INTO local_reading(job_id) VALUES (new.id);
END;
CREATE TRIGGER local_job_delete AFTER DELETE ON job BEGIN DELETE FROM local_job WHERE id = old.id; END;
"""


def delete_jobs(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE job(id INTEGER PRIMARY KEY); INSERT INTO job VALUES (1), (2)")
    fleet.add_devices("author", "reader")
    fleet.execute_sql("reader", LOCAL_SQL)
    fleet.execute_sql("author", f"DELETE FROM job WHERE id <= {1 if is_control else 2}")
    fleet.sync_all()
    check_equal(fleet.query_rows("reader", "SELECT count(*) FROM local_reading"), [(0,)], "the local row count")


run_scenario(delete_jobs)
