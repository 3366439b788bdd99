#!/usr/bin/env python3
"""P7, SCHEMA-7: after an accepted rebuild, sites can insert rows and join.

The key becomes 'J' || id, and a kept local trigger uses it as a full-text rowid. Plain SQLite drops that trigger with
the table. The control's file drops it explicitly.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, SetupError, check_equal, run_scenario

SEARCH_SQL = """
CREATE VIRTUAL TABLE local_search USING fts5(notes, content='job', content_rowid='id');
CREATE TRIGGER local_search_insert AFTER INSERT ON job BEGIN
  INSERT INTO local_search(rowid, notes) VALUES (new.id, new.notes);
END;
INSERT INTO local_search(local_search) VALUES ('rebuild');
"""
REBUILD_SQL = """
CREATE TABLE new_job(id TEXT PRIMARY KEY, notes TEXT);
INSERT INTO new_job SELECT 'J' || id, notes FROM job;
DROP TABLE job;
ALTER TABLE new_job RENAME TO job;
"""


def change_key_to_text(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE job(id INTEGER PRIMARY KEY, notes TEXT); INSERT INTO job VALUES (1, 'pump')")
    fleet.publish_migration(SEARCH_SQL)
    try:
        fleet.publish_migration(("DROP TRIGGER local_search_insert;" if is_control else "") + REBUILD_SQL)
    except SetupError as error:
        if is_control or "local_search_insert" not in str(error):
            raise
        return  # A refusal that names the trigger keeps the promise.
    errors = []
    for operation in (
        lambda: fleet.run_command("sql", "hq", "INSERT INTO job VALUES ('J2', 'valve')"),
        lambda: fleet.add_devices("a"),
    ):
        try:
            operation()
        except SetupError as error:
            errors.append(str(error))
    check_equal(errors, [], "errors of INSERT and join")


run_scenario(change_key_to_text)
