#!/usr/bin/env python3
"""SCHEMA-5, SCHEMA-14: under foreign_keys = ON, DROP TABLE of a local parent deletes its children, as in SQLite.

The control deletes the parent's rows first.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, run_scenario

LOCAL_SQL = """
CREATE TABLE local_list(id INTEGER PRIMARY KEY);
CREATE TABLE local_item(list_id REFERENCES local_list ON DELETE CASCADE);
"""


def drop_local_parent(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE job(id INTEGER PRIMARY KEY)")
    fleet.publish_migration(LOCAL_SQL)
    fleet.add_devices("a")
    fleet.execute_sql("a", "INSERT INTO local_list VALUES (1); INSERT INTO local_item VALUES (1)")
    delete_sql = "DELETE FROM local_list;" if is_control else ""
    fleet.publish_migration(f"PRAGMA foreign_keys = ON; {delete_sql} DROP TABLE local_list;")
    fleet.sync_all()
    fleet.check_all_devices("SELECT * FROM local_item", [])


run_scenario(drop_local_parent)
