#!/usr/bin/env python3
"""CLIENT-12, SCHEMA-5: a migration that drops `promotion` must not block INSERTs into `invoice`; in SQLite they work.

Trigger: invoice has a UNIQUE column, and its cascading child `discount` also references the dropped table.
The control has no UNIQUE column. A refusal of the migration also keeps the promise.
"""

import sqlite3
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import HEADQUARTERS, Fleet, PromiseViolation, run_scenario

SCHEMA_SQL = """
CREATE TABLE invoice(id INTEGER PRIMARY KEY, number TEXT {});
CREATE TABLE promotion(id INTEGER PRIMARY KEY);
CREATE TABLE discount(
  id INTEGER PRIMARY KEY, invoice_id INT REFERENCES invoice ON DELETE CASCADE, promotion_id INT REFERENCES promotion);
"""
MIGRATION_SQL = "DROP TABLE promotion;"
INSERT_SQL = "PRAGMA foreign_keys = ON; INSERT INTO invoice VALUES (1, 'A-1');"


def insert_after_drop(fleet: Fleet, is_control: bool) -> None:
    schema_sql = SCHEMA_SQL.format("" if is_control else "UNIQUE")
    sqlite3.connect(":memory:").executescript(schema_sql + MIGRATION_SQL + INSERT_SQL)
    fleet.start_headquarters(schema_sql)
    fleet.add_devices("laptop")
    (fleet.root / "migrations/V2__drop.sql").write_text(MIGRATION_SQL)
    fleet.run_command("migrate", HEADQUARTERS, fleet.root / "migrations", "--yes", expected_code=None)
    fleet.sync_device("laptop")
    try:
        fleet.execute_sql("laptop", INSERT_SQL)
    except sqlite3.OperationalError as error:
        raise PromiseViolation(f"the INSERT into invoice failed: {error}")


run_scenario(insert_after_drop)
