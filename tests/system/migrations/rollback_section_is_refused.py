#!/usr/bin/env python3
"""P9: `migrate` refuses a file with another tool's rollback section, which would undo the change and empty a column.

The control publishes only the file without that section.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import HEADQUARTERS, Fleet, check_equal, run_scenario

UP_SQL = "ALTER TABLE job ADD cents INTEGER; UPDATE job SET cents = euros * 100; ALTER TABLE job DROP euros;"
DOWN_SQL = "ALTER TABLE job ADD euros INTEGER; ALTER TABLE job DROP cents;"
MARKER_PREFIXES = ["-- +goose ", "-- migrate:", "-- +migrate "]


def publish_rollback_sections(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE job(id INTEGER PRIMARY KEY, euros INTEGER); INSERT INTO job VALUES (1, 5)")
    for prefix in [] if is_control else MARKER_PREFIXES:
        fleet.check_migration_refused(f"{prefix}Up\n{UP_SQL}\n{prefix}Down\n{DOWN_SQL}\n", "rollback section")
    fleet.publish_migration(f"-- +goose Up\n{UP_SQL}\n")
    check_equal(fleet.query_rows(HEADQUARTERS, "SELECT * FROM job"), [(1, 500)], "rows of job")


run_scenario(publish_rollback_sections)
