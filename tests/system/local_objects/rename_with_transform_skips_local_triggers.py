#!/usr/bin/env python3
"""SCHEMA-5, MERGE-6: a transform fires local triggers, also if its file renames a column that they name."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, run_scenario
from support.sample_schemas import FULL_TEXT_MIGRATION, JOB_SCHEMA, SEARCH_QUERY

RENAME = "ALTER TABLE job RENAME COLUMN state TO status;"
TRANSFORM = "UPDATE job SET notes = replace(notes, 'valve', 'valve seal');"


def search_after_transform(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SCHEMA + "ALTER TABLE job ADD state TEXT;")
    fleet.publish_migration(FULL_TEXT_MIGRATION.replace("AFTER UPDATE", "AFTER UPDATE OF notes, state"))
    fleet.add_devices("a")
    for migration in [RENAME, TRANSFORM] if is_control else [RENAME + TRANSFORM]:
        fleet.publish_migration(migration)
    fleet.sync_all()
    fleet.check_all_devices(SEARCH_QUERY, [(1,), (2,), (3,)])


run_scenario(search_after_transform)
