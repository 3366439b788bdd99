#!/usr/bin/env python3
"""SCHEMA-14: a migration's DELETE on a local table runs its ON DELETE CASCADE."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, run_scenario

LOCAL_TABLES = """
CREATE TABLE local_draft(id INTEGER PRIMARY KEY, state TEXT);
CREATE TABLE local_draft_line(draft_id INTEGER REFERENCES local_draft(id) ON DELETE CASCADE, cents INT);
"""
CLEANUP = "PRAGMA foreign_keys = ON; DELETE FROM local_draft WHERE state = 'abandoned';"


def delete_local_parent(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE job(id INTEGER PRIMARY KEY);")
    fleet.publish_migration(LOCAL_TABLES)
    fleet.add_devices("a")
    fleet.execute_sql(
        "a", "INSERT INTO local_draft VALUES (1, 'abandoned'); INSERT INTO local_draft_line VALUES (1, 900)"
    )
    if is_control:
        fleet.execute_sql("a", CLEANUP)
    else:
        fleet.publish_migration(CLEANUP)  # The trigger.
    fleet.sync_all()
    fleet.execute_sql("a", "INSERT INTO local_draft(state) VALUES ('new')")  # SQLite reuses id 1.
    fleet.check_all_devices(
        "SELECT state, cents FROM local_draft LEFT JOIN local_draft_line ON draft_id = id", [("new", None)]
    )


run_scenario(delete_local_parent)
