#!/usr/bin/env python3
"""O2: a local mirror keeps a child that has left a deleted parent, however its triggers copy the reference.

The author moves a line to another job, and then deletes the first job. Only the local mirrors declare the foreign key.
Trigger: the triggers read the reference with a subquery. In the control they read it from `new`.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, run_scenario

SCHEMA_SQL = (
    "CREATE TABLE job(id INTEGER PRIMARY KEY, notes); CREATE TABLE line(id INTEGER PRIMARY KEY, job_id INTEGER);"
)
LOCAL_SQL = """
CREATE TABLE local_job(id INTEGER PRIMARY KEY);
CREATE TABLE local_line(id INTEGER PRIMARY KEY, parent_id INTEGER REFERENCES local_job ON DELETE CASCADE, is_checked);
CREATE TRIGGER local_job_insert AFTER INSERT ON job BEGIN INSERT INTO local_job VALUES (new.id); END;
CREATE TRIGGER local_job_delete AFTER DELETE ON job BEGIN DELETE FROM local_job WHERE id = old.id; END;
CREATE TRIGGER local_line_insert AFTER INSERT ON line BEGIN INSERT INTO local_line VALUES (new.id, {reference}, 0); END;
CREATE TRIGGER local_line_update AFTER UPDATE ON line BEGIN
  UPDATE local_line SET parent_id = {reference} WHERE id = old.id;
END;
"""


def move_line_and_delete_job(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    reference_sql = "new.job_id" if is_control else "(SELECT job_id FROM line WHERE line.id = new.id)"
    fleet.publish_migration(LOCAL_SQL.format(reference=reference_sql))
    fleet.add_devices("author", "reader")
    fleet.execute_sql("author", "INSERT INTO job VALUES (1, 'pump'), (2, 'pump'); INSERT INTO line VALUES (1, 1)")
    fleet.sync_all()
    for site in fleet.devices:
        fleet.execute_sql(site, "UPDATE local_line SET is_checked = 1")
    fleet.execute_sql("author", "PRAGMA foreign_keys = ON; UPDATE line SET job_id = 2; DELETE FROM job WHERE id = 1")
    fleet.sync_all()
    fleet.check_all_devices("SELECT * FROM local_line", [(1, 2, 1)])


run_scenario(move_line_and_delete_job)
