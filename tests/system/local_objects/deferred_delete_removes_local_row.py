#!/usr/bin/env python3
"""MERGE-6: a merged DELETE does not undo the local trigger of a later INSERT.

One transaction replaces a site by another of the same UNIQUE name, and adds a job for it. The control adds no job.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, run_scenario

SCHEMA = """
CREATE TABLE job(id INTEGER PRIMARY KEY, site_id REFERENCES site(id));
CREATE TABLE site(id INTEGER PRIMARY KEY, name TEXT UNIQUE);
INSERT INTO site VALUES (1, 'Bergen');
"""
MIGRATION = """
CREATE TABLE local_site(name, id);
CREATE TABLE local_job(id);
INSERT INTO local_site SELECT name, id FROM site;
CREATE TRIGGER local_job_insert AFTER INSERT ON job BEGIN INSERT INTO local_job VALUES (new.id); END;
CREATE TRIGGER local_site_insert AFTER INSERT ON site BEGIN INSERT INTO local_site VALUES (new.name, new.id); END;
CREATE TRIGGER local_site_delete AFTER DELETE ON site BEGIN DELETE FROM local_site WHERE name = old.name; END;
"""


def replace_parent_row(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA)
    fleet.publish_migration(MIGRATION)
    fleet.add_devices("a", "b")
    job_sql = "" if is_control else "INSERT INTO job VALUES (1, 2);"
    fleet.execute_sql("a", f"BEGIN; DELETE FROM site; INSERT INTO site VALUES (2, 'Bergen'); {job_sql} COMMIT")
    fleet.sync_all()
    fleet.check_all_devices("SELECT * FROM local_site", [("Bergen", 2)])


run_scenario(replace_parent_row)
