#!/usr/bin/env python3
"""SCHEMA-14: a migration's UPDATE of a local table, which can replace no row, runs on every site.

Trigger: another column has UNIQUE ON CONFLICT REPLACE, in a tree with ON DELETE CASCADE and a DELETE trigger.
The control has a plain UNIQUE.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import HEADQUARTERS, Fleet, check_equal, run_scenario

LOCAL_SQL = """
CREATE TABLE local_file(id INTEGER PRIMARY KEY, path TEXT UNIQUE {0}, is_stale INT DEFAULT 0,
  parent_id INTEGER REFERENCES local_file ON DELETE CASCADE);
CREATE TABLE local_deleted(path TEXT);
CREATE TRIGGER local_file_delete AFTER DELETE ON local_file BEGIN INSERT INTO local_deleted VALUES (old.path); END;
"""


def update_local_table(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE job(id INTEGER PRIMARY KEY)")
    fleet.publish_migration(LOCAL_SQL.format("" if is_control else "ON CONFLICT REPLACE"))
    fleet.execute_sql(HEADQUARTERS, "INSERT INTO local_file(path) VALUES ('a')")
    (fleet.root / "migrations/V3__change.sql").write_text(
        "PRAGMA foreign_keys = ON; UPDATE local_file SET is_stale = 1;"
    )
    result = fleet.run_command("migrate", HEADQUARTERS, fleet.root / "migrations", "--yes", expected_code=None)
    check_equal(result.returncode, 0, f"exit code ({result.stderr})")
    check_equal(fleet.query_rows(HEADQUARTERS, "SELECT is_stale FROM local_file"), [(1,)], "is_stale")


run_scenario(update_local_table)
