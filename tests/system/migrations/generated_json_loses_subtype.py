#!/usr/bin/env python3
"""SCHEMA-5, SCHEMA-6: a transform passes a generated JSON column to json_object(). A late row gets SQLite's result or is listed.

Headquarters' only row has no tags. In the control the laptop syncs before the migration.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, run_scenario
from support.large_data import is_late_edit_listed, try_publish_migration
from support.migrations import wait_for_corrections


def transform_generated_json(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(
        """CREATE TABLE job(id INTEGER PRIMARY KEY, settings TEXT, summary TEXT,
        tags AS (CASE WHEN json_valid(settings) THEN settings -> 'tags' END)); INSERT INTO job(id, settings) VALUES (1, '{}')"""
    )
    fleet.add_devices("a", "b")
    fleet.execute_sql("a", """INSERT INTO job(id, settings) VALUES (2, '{"tags":[3,4]}')""")
    if is_control:
        fleet.sync_all()
    if try_publish_migration(fleet, "UPDATE job SET summary = json_object('tags', tags);"):
        fleet.sync_device("a")
        wait_for_corrections(fleet, "a")
        fleet.sync_all()
        if not is_late_edit_listed(fleet):
            fleet.check_all_devices("SELECT summary FROM job WHERE id = 2", [('{"tags":[3,4]}',)])


run_scenario(transform_generated_json)
