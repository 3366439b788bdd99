#!/usr/bin/env python3
"""SCHEMA-7: a rebuild keeps the published local triggers of its table.

The file also renames the rebuilt table. The control renames it in the next version.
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
CREATE TABLE new_job(id INTEGER PRIMARY KEY, notes TEXT DEFAULT '');
INSERT INTO new_job SELECT * FROM job;
DROP TABLE job;
ALTER TABLE new_job RENAME TO job;
"""
RENAME_SQL = "ALTER TABLE job RENAME TO task;"


def rebuild_and_rename_table(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE job(id INTEGER PRIMARY KEY, notes TEXT)")
    fleet.publish_migration(MIRROR_SQL)
    fleet.add_devices("a")
    for sql in [REBUILD_SQL, RENAME_SQL] if is_control else [REBUILD_SQL + RENAME_SQL]:
        fleet.publish_migration(sql)
    fleet.sync_all()
    fleet.execute_sql("a", "INSERT INTO task VALUES (1, 'pump')")
    fleet.check_all_devices("SELECT id FROM local_copy", [(1,)])


run_scenario(rebuild_and_rename_table)
