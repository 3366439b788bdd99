#!/usr/bin/env python3
"""O2: a local trigger that deletes a parent and refills its children works in a merge, as on its author.

Trigger: one merge has the UPDATE of a job and the move of one of its lines. The control syncs after each of them.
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
CREATE TRIGGER local_refresh AFTER UPDATE ON job BEGIN
  DELETE FROM local_job WHERE id = new.id;
  INSERT INTO local_job SELECT * FROM job WHERE id = new.id;
  INSERT INTO local_line SELECT * FROM line WHERE job_id = new.id;
END;
CREATE TRIGGER local_line_update AFTER UPDATE ON line BEGIN
  UPDATE local_line SET job_id = new.job_id, quantity = new.quantity WHERE id = old.id;
END;
"""


def rename_job_and_move_line(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("author", "reader")
    for site in fleet.devices:
        fleet.execute_sql(site, LOCAL_SQL)
    for sql in "UPDATE job SET title = 'motor' WHERE id = 1", "UPDATE line SET job_id = 2 WHERE id = 1":
        fleet.execute_sql("author", "PRAGMA foreign_keys = ON; " + sql)
        if is_control:
            fleet.sync_all()
    fleet.sync_device("author")
    fleet.sync_device("reader")
    fleet.check_all_devices("SELECT * FROM local_job ORDER BY id", [(1, "motor"), (2, "valve")])
    fleet.check_all_devices("SELECT id, job_id FROM local_line ORDER BY id", [(1, 2), (2, 1), (3, 1), (4, 2)])


run_scenario(rename_job_and_move_line)
