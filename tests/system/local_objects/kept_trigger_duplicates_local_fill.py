#!/usr/bin/env python3
"""SCHEMA-5, SCHEMA-14: a file that rebuilds a table, inserts a row and indexes it itself indexes it once.

Plain SQLite drops the local trigger with the table, but sites keep and fire it. The control drops it explicitly.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, SetupError, run_scenario

LOCAL_SQL = """
CREATE TABLE local_copy(id);
CREATE TRIGGER local_insert AFTER INSERT ON job BEGIN INSERT INTO local_copy VALUES (new.id); END;
"""
MIGRATION = """
CREATE TABLE new_job(id INTEGER PRIMARY KEY, notes TEXT DEFAULT '');
INSERT INTO new_job SELECT * FROM job;
DROP TABLE job;
ALTER TABLE new_job RENAME TO job;
INSERT INTO job VALUES (1, 'pump');
INSERT INTO local_copy SELECT id FROM job WHERE notes = 'pump';
"""


def fill_after_rebuild(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE job(id INTEGER PRIMARY KEY, notes TEXT)")
    fleet.publish_migration(LOCAL_SQL)
    fleet.add_devices("a")
    try:
        fleet.publish_migration(("DROP TRIGGER local_insert;" if is_control else "") + MIGRATION)
    except SetupError as error:
        if is_control or "split the file" not in str(error):
            raise
        return
    fleet.sync_all()
    fleet.check_all_devices("SELECT id FROM local_copy", [(1,)])


run_scenario(fill_after_rebuild)
