#!/usr/bin/env python3
"""MERGE-6: full-text triggers that are right for the author's REPLACE are also right where it merges."""

import sqlite3
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, PromiseViolation, run_scenario
from support.sample_schemas import FULL_TEXT_MIGRATION, JOB_SCHEMA, REPLACE_TRIGGER


def merge_replace(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SCHEMA)
    fleet.add_devices("a", "b")
    fleet.publish_migration(FULL_TEXT_MIGRATION + REPLACE_TRIGGER)
    fleet.sync_all()
    fleet.execute_sql(
        "a", "UPDATE job SET notes = 'gasket' WHERE id = 3" if is_control else "REPLACE INTO job VALUES (3, 'gasket')"
    )
    fleet.sync_all()
    for site in fleet.devices:
        try:
            fleet.execute_sql(site, "INSERT INTO local_search(local_search, rank) VALUES ('integrity-check', 1)")
        except sqlite3.DatabaseError as error:
            raise PromiseViolation(f"{site}: integrity check of local_search: {error}") from error


run_scenario(merge_replace)
