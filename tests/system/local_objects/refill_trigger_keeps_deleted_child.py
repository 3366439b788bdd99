#!/usr/bin/env python3
"""O2: a local trigger's cascade removes the local row of a deleted line, as on its author.

The trigger deletes a job's local row, and inserts it and its lines again with INSERT OR REPLACE.
Trigger: one merge has the DELETEs of two lines of a job. The control syncs after each of them.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, run_scenario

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
CREATE TRIGGER local_refresh AFTER DELETE ON line BEGIN
  DELETE FROM local_job WHERE id = old.job_id;
  INSERT INTO local_job SELECT * FROM job WHERE id = old.job_id;
  INSERT OR REPLACE INTO local_line SELECT * FROM line WHERE job_id = old.job_id;
END;
"""


def delete_lines(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("author", "reader")
    for site in fleet.devices:
        fleet.execute_sql(site, LOCAL_SQL)
    for sql in "DELETE FROM line WHERE id = 1", "DELETE FROM line WHERE id = 2":
        fleet.execute_sql("author", "PRAGMA foreign_keys = ON; " + sql)
        if is_control:
            fleet.sync_all()
    fleet.sync_device("author")
    fleet.sync_device("reader")
    fleet.check_all_devices("SELECT id FROM local_line ORDER BY id", [(3,), (4,)])


run_scenario(delete_lines)
