#!/usr/bin/env python3
"""SCHEMA-7: a key change keeps the published local triggers of its table.

A file that also renames the rebuilt table would drop them, so it is refused. The control omits that attempt.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, run_scenario

MIRROR_SQL = """
CREATE TABLE local_copy(id);
CREATE TRIGGER local_insert AFTER INSERT ON job BEGIN INSERT INTO local_copy VALUES (new.id); END;
"""
REBUILD_SQL = """
CREATE TABLE new_job(id INTEGER, notes TEXT PRIMARY KEY);
INSERT INTO new_job SELECT * FROM job;
DROP TABLE job;
ALTER TABLE new_job RENAME TO job;
"""
RENAME_SQL = "ALTER TABLE job RENAME TO task;"


def rebuild_and_rename_table(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE job(id INTEGER PRIMARY KEY, notes TEXT)")
    fleet.publish_migration(MIRROR_SQL)
    fleet.add_devices("a")
    if not is_control:
        fleet.check_migration_refused(REBUILD_SQL + RENAME_SQL, "rename the table in the next file")
    for sql in (REBUILD_SQL, RENAME_SQL):
        fleet.publish_migration(sql)
    fleet.sync_all()
    fleet.execute_sql("a", "INSERT INTO task VALUES (1, 'pump')")
    fleet.check_all_devices("SELECT id FROM local_copy", [(1,)])


run_scenario(rebuild_and_rename_table)
