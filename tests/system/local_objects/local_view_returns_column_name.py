#!/usr/bin/env python3
"""SCHEMA-11: a rebuild drops a column that a laptop's local view reads by its double-quoted name.

The migration must fail on that laptop, or the view must fail or be reported; it may not yield the column's name as a string.
The control omits the quotes.
"""

import contextlib
import sqlite3
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, run_scenario


def drop_quoted_column(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(
        "CREATE TABLE job(id INTEGER PRIMARY KEY, title TEXT, phone TEXT); INSERT INTO job VALUES (1, 'pump', '555')"
    )
    fleet.add_devices("a")
    reference = "phone" if is_control else '"phone"'
    fleet.execute_sql("a", f"CREATE VIEW local_contact AS SELECT id, {reference} AS number FROM job")
    fleet.publish_migration(
        """CREATE TABLE new_job(id INTEGER PRIMARY KEY, title TEXT DEFAULT '');
        INSERT INTO new_job SELECT id, title FROM job; DROP TABLE job; ALTER TABLE new_job RENAME TO job;"""
    )
    results = [fleet.run_command(command, "a", expected_code=None) for command in ("sync", "sync", "status")]
    if not any("local_contact" in result.stdout + result.stderr for result in results):
        with contextlib.suppress(sqlite3.OperationalError):
            fleet.check_all_devices("SELECT number FROM local_contact", [("555",)])


run_scenario(drop_quoted_column)
