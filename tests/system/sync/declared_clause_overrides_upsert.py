#!/usr/bin/env python3
"""`init` and `migrate` refuse a declared UNIQUE ON CONFLICT IGNORE, which would override an upsert without a target.
The way that they name gives plain SQLite's results.
"""

import contextlib
import sqlite3
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario

SCHEMA_SQL = """
CREATE TABLE tag(id INTEGER PRIMARY KEY, name TEXT UNIQUE ON CONFLICT IGNORE, use_count INTEGER);
INSERT INTO tag VALUES (1, 'urgent', 1);
"""


def run_upsert(fleet: Fleet, is_control: bool) -> None:
    with contextlib.closing(sqlite3.connect(fleet.root / "declared.db")) as plain:
        plain.executescript(SCHEMA_SQL)
    result = fleet.run_command("init", "other", "--from", fleet.root / "declared.db", expected_code=None)
    check_equal((result.returncode, "INSERT OR IGNORE" in " ".join(result.stderr.split())), (1, True), "init refuses")
    fleet.start_headquarters("CREATE TABLE job(id INTEGER PRIMARY KEY)")
    fleet.check_migration_refused(SCHEMA_SQL, "INSERT OR IGNORE")
    fleet.publish_migration(SCHEMA_SQL.replace(" ON CONFLICT IGNORE", ""))
    fleet.execute_sql("hq", "INSERT INTO tag VALUES (2, 'urgent', 1) ON CONFLICT DO UPDATE SET use_count = 2")
    fleet.execute_sql("hq", "INSERT OR IGNORE INTO tag VALUES (3, 'urgent', 1)")
    check_equal(fleet.query_rows("hq", "SELECT * FROM tag"), [(1, "urgent", 2)], "rows")


run_scenario(run_upsert)
