#!/usr/bin/env python3
"""SCHEMA-14: a migration's REPLACE on a local table that has a trigger runs its ON DELETE CASCADE."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, run_scenario

LOCAL_TABLES = """
CREATE TABLE local_draft(id INTEGER PRIMARY KEY);
CREATE TABLE local_line(draft_id INTEGER REFERENCES local_draft ON DELETE CASCADE);
"""
TRIGGER = "CREATE TRIGGER local_draft_delete AFTER DELETE ON local_draft BEGIN SELECT 1; END;"


def replace_local_parent(fleet: Fleet, is_control: bool, trigger_sql: str = TRIGGER, device_sql: str = "") -> None:
    fleet.start_headquarters("CREATE TABLE job(id INTEGER PRIMARY KEY);")
    fleet.publish_migration(LOCAL_TABLES + ("" if is_control else trigger_sql))
    fleet.add_devices("a")
    fleet.execute_sql("a", "INSERT INTO local_draft VALUES (1); INSERT INTO local_line VALUES (1)")
    if device_sql and not is_control:
        fleet.execute_sql("a", device_sql)
    fleet.publish_migration("PRAGMA foreign_keys = ON; REPLACE INTO local_draft VALUES (1);")
    fleet.sync_all()
    fleet.check_all_devices("SELECT * FROM local_line", [])


if __name__ == "__main__":
    run_scenario(replace_local_parent)
