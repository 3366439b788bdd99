#!/usr/bin/env python3
"""O3: a local trigger never stops a merge.

For a line's old and new job, the trigger deletes the local row, which cascades, and inserts it and its lines again.
Trigger: one merge has UPDATEs of several lines of a job. The control syncs after each of them.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario

SCHEMA_SQL = """
CREATE TABLE job(id INTEGER PRIMARY KEY, title TEXT);
CREATE TABLE line(id INTEGER PRIMARY KEY, job_id INTEGER REFERENCES job, quantity INTEGER);
INSERT INTO job VALUES (1, 'pump'), (2, 'valve');
INSERT INTO line VALUES (1, 1, 1), (2, 1, 1), (3, 1, 1), (4, 2, 1);
"""
LOCAL_SQL = """
CREATE TABLE local_job(id INTEGER PRIMARY KEY, title);
CREATE TABLE local_line(id INTEGER PRIMARY KEY, job_id INTEGER REFERENCES local_job ON DELETE CASCADE, quantity);
INSERT INTO local_job SELECT * FROM job;
INSERT INTO local_line SELECT * FROM line;
CREATE TRIGGER local_refresh AFTER UPDATE ON line BEGIN
  DELETE FROM local_job WHERE id = old.job_id;
  INSERT INTO local_job SELECT * FROM job WHERE id = old.job_id;
  INSERT INTO local_line SELECT * FROM line WHERE job_id = old.job_id;
  DELETE FROM local_job WHERE id = new.job_id;
  INSERT INTO local_job SELECT * FROM job WHERE id = new.job_id;
  INSERT INTO local_line SELECT * FROM line WHERE job_id = new.job_id;
END;
"""


def update_lines(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("author", "reader")
    for site in fleet.devices:
        fleet.execute_sql(site, LOCAL_SQL)
    for sql in (f"UPDATE line SET quantity = 5 WHERE id = {key}" for key in (1, 2, 3, 4)):
        fleet.execute_sql("author", "PRAGMA foreign_keys = ON; " + sql)
        if is_control:
            fleet.sync_all()
    fleet.sync_device("author")
    result = fleet.run_command("sync", "reader", expected_code=None)
    check_equal(result.returncode, 0, f"exit code of sync ({result.stderr})")
    for table_name in "line", "local_line":
        fleet.check_all_devices(f"SELECT quantity FROM {table_name}", [(5,)] * 4)


run_scenario(update_lines)
