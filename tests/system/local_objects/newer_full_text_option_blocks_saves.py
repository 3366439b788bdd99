#!/usr/bin/env python3
"""CLIENT-1, SCHEMA-12: a migration must be refused if it stops SQLite 3.40 clients from saving."""

import sqlite3
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, PromiseViolation, SetupError, run_scenario
from support.migrations import write_migration

MIGRATION = """
CREATE VIRTUAL TABLE search USING fts5(notes, content=''{option});
CREATE TRIGGER search_insert AFTER INSERT ON job BEGIN
  INSERT INTO search(rowid, notes) VALUES (new.id, new.notes);
END;
"""


def publish_newer_option(fleet: Fleet, is_control: bool) -> None:
    if sqlite3.sqlite_version_info >= (3, 43):
        raise SetupError(f"sqlite_version={sqlite3.sqlite_version}, and the scenario needs a client before 3.43")
    fleet.start_headquarters("CREATE TABLE job(id INTEGER PRIMARY KEY, notes TEXT);")
    fleet.add_devices("a")
    write_migration(fleet, MIGRATION.format(option="" if is_control else ", contentless_delete=1"))
    fleet.run_command("migrate", "hq", fleet.root / "migrations", "--yes", expected_code=None)  # A fix may refuse.
    fleet.sync_device("a")
    try:
        fleet.execute_sql("a", "INSERT INTO job VALUES (1, 'boiler leak')")
    except sqlite3.Error as error:
        raise PromiseViolation(
            f"INSERT INTO job fails with sqlite_version={sqlite3.sqlite_version}: {error}"
        ) from error


run_scenario(publish_newer_option)
