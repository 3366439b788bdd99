#!/usr/bin/env python3
"""SCHEMA-7, docs/schema.md: local_removed_object has the SQL of each own object that a migration removes.

A view uses a dropped column, and its INSTEAD OF trigger is dropped with it. The control drops another column.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, run_scenario

LOCAL_SQL = """
CREATE TABLE local_draft(id);
CREATE VIEW local_view AS SELECT id, fax FROM job;
CREATE TRIGGER local_view_insert INSTEAD OF INSERT ON local_view BEGIN INSERT INTO local_draft VALUES (new.id); END;
"""


def drop_column_of_view(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE job(id INTEGER PRIMARY KEY, fax, telex)")
    fleet.add_devices("a")
    fleet.execute_sql("a", LOCAL_SQL)
    fleet.publish_migration(f"ALTER TABLE job DROP {'telex' if is_control else 'fax'};")
    fleet.sync_all()
    if not fleet.query_rows("a", "SELECT 1 FROM sqlite_schema WHERE name = 'local_view_insert'"):
        fleet.check_all_devices(
            "SELECT name FROM local_removed_object ORDER BY 1", [("local_view",), ("local_view_insert",)]
        )


run_scenario(drop_column_of_view)
