#!/usr/bin/env python3
"""SCHEMA-12: a CHECK that bounds an INTEGER PRIMARY KEY must be refused, because every assigned key violates it.

Trigger: a rebuild adds the CHECK to an existing table. The control creates a new table with it.
"""

import sqlite3
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import HEADQUARTERS, Fleet, PromiseViolation, run_scenario

CREATE_SQL = "CREATE TABLE new_invoice(id INTEGER PRIMARY KEY CHECK (id < 1000000), total INT);"
REBUILD_SQL = """
INSERT INTO new_invoice SELECT * FROM invoice;
DROP TABLE invoice;
ALTER TABLE new_invoice RENAME TO invoice;
"""


def insert_after_rebuild(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(
        "CREATE TABLE invoice(id INTEGER PRIMARY KEY, total INT); INSERT INTO invoice VALUES (1, 5)"
    )
    path = fleet.root / "migrations/V2__bound.sql"
    path.write_text(CREATE_SQL + ("" if is_control else REBUILD_SQL))
    if fleet.run_command("migrate", HEADQUARTERS, path.parent, "--yes", expected_code=None).returncode == 0:
        try:
            fleet.execute_sql(HEADQUARTERS, f"INSERT INTO {'new_' if is_control else ''}invoice(total) VALUES (7)")
        except sqlite3.IntegrityError as error:
            raise PromiseViolation(f"the migration was published, and an INSERT fails: {error}")


run_scenario(insert_after_rebuild)
