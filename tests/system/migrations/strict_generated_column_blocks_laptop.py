#!/usr/bin/env python3
"""B9, SCHEMA-12: a STRICT generated column that a rebuild adds must be refused, or accept every laptop's rows."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario
from support.migrations import write_migration

SCHEMA = """
CREATE TABLE line(id INTEGER PRIMARY KEY, hours REAL, rate INTEGER);
CREATE TABLE invoice(id INTEGER PRIMARY KEY);
INSERT INTO line VALUES (1, 2, 95);
"""
MIGRATION = """
CREATE TABLE new_line(id INTEGER PRIMARY KEY, hours REAL, rate INTEGER, total INTEGER AS (hours * rate) STORED) STRICT;
INSERT INTO new_line SELECT id, hours, rate FROM line;
DROP TABLE line;
ALTER TABLE new_line RENAME TO line;
"""


def add_strict_generated_column(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA)
    fleet.add_devices("a")
    fleet.execute_sql("a", f"UPDATE line SET hours = {3 if is_control else 2.5}")
    write_migration(fleet, MIGRATION)
    fleet.run_command("migrate", "hq", fleet.root / "migrations", "--yes", expected_code=None)  # A fix may refuse.
    fleet.run_command("sync", "a", expected_code=None)
    fleet.execute_sql("a", "INSERT INTO invoice VALUES (1)")
    exit_codes = [fleet.run_command("sync", "a", expected_code=None).returncode for _ in range(2)]
    status = fleet.get_status("a")
    check_equal(
        (status["schema_version"], fleet.query_rows("hq", "SELECT * FROM invoice")),
        (fleet.get_status("hq")["schema_version"], [(1,)]),
        f"a's schema_version and hq's invoices, with exit_codes={exit_codes} and "
        f"migration_failure={status['migration_failure']!r}",
    )


run_scenario(add_strict_generated_column)
