#!/usr/bin/env python3
"""O2: a line that leaves a deleted job keeps its local note, as on its author.

The UPDATE trigger of a job deletes its local row, and inserts it and its lines again. Its DELETE trigger deletes notes.
Trigger: one merge moves a line to job 1, deletes its old job, and gives that job's UNIQUE code to job 1.
The control gives job 1 an unused code.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, run_scenario

SCHEMA_SQL = """
CREATE TABLE job(id INTEGER PRIMARY KEY, code TEXT UNIQUE);
CREATE TABLE line(id INTEGER PRIMARY KEY, job_id INTEGER REFERENCES job);
INSERT INTO job VALUES (1, 'A'), (2, 'B');
INSERT INTO line VALUES (1, 1), (2, 2);
"""
LOCAL_SQL = """
CREATE TABLE local_job(id INTEGER PRIMARY KEY, code);
CREATE TABLE local_line(id INTEGER PRIMARY KEY, job_id INTEGER REFERENCES local_job ON DELETE CASCADE);
CREATE TABLE local_note(line_id, job_id, text);
INSERT INTO local_note VALUES (2, 2, 'draft');
INSERT INTO local_job SELECT * FROM job;
INSERT INTO local_line SELECT * FROM line;
CREATE TRIGGER local_refresh AFTER UPDATE ON job BEGIN
  DELETE FROM local_job WHERE id = new.id;
  INSERT INTO local_job VALUES (new.id, new.code);
  INSERT INTO local_line SELECT * FROM line WHERE job_id = new.id;
END;
CREATE TRIGGER local_job_delete AFTER DELETE ON job BEGIN
  DELETE FROM local_note WHERE job_id = old.id;
  DELETE FROM local_job WHERE id = old.id;
END;
CREATE TRIGGER local_line_update AFTER UPDATE ON line BEGIN
  UPDATE local_line SET job_id = new.job_id WHERE id = old.id;
  UPDATE local_note SET job_id = new.job_id WHERE line_id = old.id;
END;
"""


def combine_jobs(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("author", "reader")
    for site in fleet.devices:
        fleet.execute_sql(site, LOCAL_SQL)
    code = "C" if is_control else "B"
    fleet.execute_sql(
        "author",
        f"""PRAGMA foreign_keys = ON; UPDATE line SET job_id = 1 WHERE job_id = 2; DELETE FROM job WHERE id = 2;
        UPDATE job SET code = '{code}' WHERE id = 1""",
    )
    fleet.sync_device("author")
    fleet.sync_device("reader")
    fleet.check_all_devices("SELECT * FROM local_line ORDER BY id", [(1, 1), (2, 1)])
    fleet.check_all_devices("SELECT * FROM local_note", [(2, 1, "draft")])


run_scenario(combine_jobs)
