#!/usr/bin/env python3
"""An upsert without a target tests its WHERE on the same row as in plain SQLite, whatever the order of constraints.

That holds after a large merge and after migrations. The control declares the key first.
"""

import sqlite3
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario

INSERT_SQL = """
WITH RECURSIVE ids(id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM ids LIMIT 5000)
INSERT INTO part(code, serial, stock) SELECT id, 'S' || id, id FROM ids"""
UPSERT_SQL = "INSERT INTO part VALUES (1, 'S2', 0) ON CONFLICT DO UPDATE SET stock = stock + 10 WHERE serial = 'S1'"
STOCK_SQL = "SELECT CAST(stock AS INTEGER) FROM part WHERE serial IN ('S1', 'S2') ORDER BY serial"
REBUILD_SQL = """
CREATE TABLE new_part({}); INSERT INTO new_part SELECT * FROM part; DROP TABLE part; ALTER TABLE new_part RENAME TO part"""
MIGRATIONS = (
    "ALTER TABLE part RENAME code TO number",
    REBUILD_SQL.format("number INT PRIMARY KEY, serial TEXT UNIQUE, stock INT"),
    REBUILD_SQL.format("number TEXT, serial TEXT UNIQUE, stock REAL, PRIMARY KEY(number)"),
)


def compare_upserts(fleet: Fleet, is_control: bool) -> None:
    columns = "code INT{}, serial TEXT UNIQUE, stock INT{}"
    columns = columns.format(" PRIMARY KEY", "") if is_control else columns.format("", ", PRIMARY KEY(code)")
    plain = sqlite3.connect(":memory:")
    plain.executescript(f"CREATE TABLE part({columns}); {INSERT_SQL}")
    fleet.start_headquarters(f"CREATE TABLE part({columns})")
    fleet.add_devices("a")
    fleet.execute_sql("hq", INSERT_SQL)
    for migration in ("", *MIGRATIONS):
        if migration:
            fleet.publish_migration(migration)
        fleet.sync_device("a")
        fleet.execute_sql("a", UPSERT_SQL)
        plain.executescript(f"{migration}; {UPSERT_SQL}")
        check_equal(fleet.query_rows("a", STOCK_SQL), plain.execute(STOCK_SQL).fetchall(), f"stock after {migration}")
        check_equal(fleet.query_rows("a", "PRAGMA integrity_check"), [("ok",)], f"integrity after {migration}")


run_scenario(compare_upserts)
