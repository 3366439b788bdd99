#!/usr/bin/env python3
"""SCHEMA-7: a key change keeps the published local triggers of its table, or is refused.

Trigger: the file renames the table before it rebuilds it with another key. The control uses two files.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, SetupError, run_scenario

MIRROR_SQL = """
CREATE TABLE local_log(id);
CREATE TRIGGER local_insert AFTER INSERT ON job BEGIN INSERT INTO local_log VALUES (new.id); END;
"""
RENAME_SQL = "ALTER TABLE job RENAME TO task;"
REBUILD_SQL = """
CREATE TABLE new_task(id TEXT, revision INTEGER, PRIMARY KEY(id, revision));
INSERT INTO new_task SELECT * FROM task;
DROP TABLE task;
ALTER TABLE new_task RENAME TO task;
"""


def rename_table_and_change_key(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE job(id TEXT PRIMARY KEY, revision INTEGER)")
    fleet.publish_migration(MIRROR_SQL)
    fleet.add_devices("a")
    try:
        for sql in [RENAME_SQL, REBUILD_SQL] if is_control else [RENAME_SQL + REBUILD_SQL]:
            fleet.publish_migration(sql)
    except SetupError as error:
        if is_control or "Fix:" not in str(error):
            raise
        return  # A refusal with a fix keeps the promise.
    fleet.sync_all()
    fleet.execute_sql("a", "INSERT INTO task VALUES ('pump', 1)")
    fleet.check_all_devices("SELECT id FROM local_log", [("pump",)])


run_scenario(rename_table_and_change_key)
