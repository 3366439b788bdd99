#!/usr/bin/env python3
"""A row that a merge left in violation of a CHECK does not block a migration of other columns (C1, S3, S4).

Trigger: two valid offline edits merge into a row that breaks an old CHECK. The file is Django's AddField of a nullable
PositiveIntegerField. In the control, the merged row is valid. A refusal must at least name the table and the row.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import HEADQUARTERS, Fleet, check_true, run_scenario

SCHEMA_SQL = """
CREATE TABLE shift(id INTEGER PRIMARY KEY, begins INTEGER, ends INTEGER, CHECK (begins < ends));
INSERT INTO shift VALUES (4711, 8, 16);
"""
MIGRATION_SQL = 'ALTER TABLE "shift" ADD COLUMN "breaks" integer unsigned NULL CHECK ("breaks" >= 0);'


def add_checked_column(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("ana", "ben")
    fleet.execute_sql("ana", "UPDATE shift SET begins = 14")
    fleet.execute_sql("ben", f"UPDATE shift SET ends = {15 if is_control else 10}")
    fleet.sync_all()

    (fleet.root / "migrations/V2__add_breaks.sql").write_text(MIGRATION_SQL)
    result = fleet.run_command("migrate", HEADQUARTERS, fleet.root / "migrations", "--yes", expected_code=None)
    check_true(result.returncode == 0 or "4711" in result.stderr, f"migrate names no row: {result.stderr}")


run_scenario(add_checked_column)
