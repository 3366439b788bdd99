#!/usr/bin/env python3
"""SCHEMA-5, SCHEMA-14: a file's local statement sees the row that a trigger wrote for an earlier INSERT.

An INSERT into an unrelated table ends the file. The control omits it.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, SetupError, run_scenario

LOCAL_SQL = """
CREATE TABLE local_inbox(id, is_read);
CREATE TRIGGER local_insert AFTER INSERT ON job BEGIN INSERT INTO local_inbox VALUES (new.id, 0); END;
"""
MIGRATION = "INSERT INTO job VALUES (1); UPDATE local_inbox SET is_read = 1;"


def update_trigger_row(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE job(id INTEGER PRIMARY KEY); CREATE TABLE flag(id INTEGER PRIMARY KEY)")
    fleet.publish_migration(LOCAL_SQL)
    fleet.add_devices("a")
    try:
        fleet.publish_migration(MIGRATION + ("" if is_control else "INSERT INTO flag VALUES (1);"))
    except SetupError as error:
        if is_control or "split the file" not in str(error):
            raise
        return
    fleet.sync_all()
    fleet.check_all_devices("SELECT * FROM local_inbox", [(1, 1)])


run_scenario(update_trigger_row)
