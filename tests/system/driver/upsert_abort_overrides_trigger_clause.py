#!/usr/bin/env python3
"""C2, A2: an upsert on a row without a duplicate works while two other rows are merged duplicates, as with 0.4.0.

Trigger: the statement has OR REPLACE, and its table's trigger has INSERT OR REPLACE. The driver substitutes OR ABORT,
which SQLite also applies to the trigger. The control has no merged duplicate.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import HEADQUARTERS, Fleet, check_equal, run_scenario

SCHEMA_SQL = """
CREATE TABLE part(id INTEGER PRIMARY KEY, code TEXT UNIQUE, price INTEGER);
CREATE TABLE last_change(table_name TEXT PRIMARY KEY, code TEXT);
CREATE TRIGGER part_insert AFTER INSERT ON part BEGIN INSERT OR REPLACE INTO last_change VALUES ('part', new.code); END;
"""
UPSERT_SQL = "INSERT OR REPLACE INTO part VALUES (3, 'new', 7) ON CONFLICT(code) DO UPDATE SET price = excluded.price"


def upsert_unrelated_row(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("laptop")
    fleet.execute_sql("laptop", "INSERT INTO part VALUES (1, 'A', 1)")
    fleet.execute_sql(HEADQUARTERS, f"INSERT INTO part VALUES (2, '{'B' if is_control else 'A'}', 2)")
    fleet.sync_all()
    result = fleet.run_command("sql", "laptop", UPSERT_SQL, expected_code=None)
    rows = fleet.query_rows("laptop", "SELECT price FROM part WHERE code = 'new'")
    check_equal(rows, [(7,)], f"the new part, with stderr={result.stderr!r}")


run_scenario(upsert_unrelated_row)
