#!/usr/bin/env python3
"""B9, SCHEMA-5: a transform whose result an existing index rejects must not block a laptop's migration and edits."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario
from support.migrations import write_migration

SCHEMA = """
CREATE TABLE job(id INTEGER PRIMARY KEY, legacy_doc TEXT, doc TEXT);
CREATE INDEX job_city ON job(json_extract(doc, '$.city'));
CREATE TABLE invoice(id INTEGER PRIMARY KEY, cents INTEGER);
INSERT INTO job VALUES (1, '{"city":"Oslo"}', NULL);
"""
MIGRATION = """
UPDATE job SET doc = legacy_doc WHERE doc IS NULL;
ALTER TABLE job DROP legacy_doc;
"""


def transform_into_indexed_column(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA)
    fleet.add_devices("a")
    fleet.execute_sql("a", f"INSERT INTO job VALUES (2, '{'{}' if is_control else ''}', NULL)")
    write_migration(fleet, MIGRATION)
    fleet.run_command("migrate", "hq", fleet.root / "migrations", "--yes", expected_code=None)  # A fix may refuse.
    fleet.run_command("sync", "a", expected_code=None)
    fleet.execute_sql("a", "INSERT INTO invoice VALUES (1, 9900)")
    exit_codes = [fleet.run_command("sync", "a", expected_code=None).returncode for _ in range(2)]
    status = fleet.get_status("a")
    check_equal(
        (status["schema_version"], fleet.query_rows("hq", "SELECT * FROM invoice")),
        (fleet.get_status("hq")["schema_version"], [(1, 9900)]),
        f"a's schema_version and hq's invoices, with exit_codes={exit_codes} and "
        f"migration_failure={status['migration_failure']!r}",
    )


run_scenario(transform_into_indexed_column)
