#!/usr/bin/env python3
"""SCHEMA-5: a late edit that changes the result of a headquarters-only statement must be listed.

Triggers, one per option. In each, an offline laptop writes the column that decides the statement's result:
- default: INSERT ... SELECT numbers the rows by a column that only its ORDER BY names;
- `--keyword`: a DELETE's condition starts with the unquoted column name `end`;
- `--in-table`: `NOT IN table` reads a temporary copy of the column.
The control uses an equivalent spelling of the same statement.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.migrations import list_dropped_values, query_plain_sqlite
from fleet import HEADQUARTERS, Fleet, check_true, run_scenario

SCHEMA_SQL = """
CREATE TABLE job(id INTEGER PRIMARY KEY, due TEXT, end TEXT, number INTEGER);
INSERT INTO job VALUES (1, '2026-01', '2026-01', NULL), (2, '2026-02', NULL, NULL);
"""
LATE_EDIT_SQL = "UPDATE job SET due = '2025-12', end = '2025-12' WHERE id = 2"
NUMBER_SQL = """
CREATE TEMP TABLE ranking(number INTEGER PRIMARY KEY, job_id INTEGER);
INSERT INTO ranking(job_id) SELECT id FROM job ORDER BY due {};
UPDATE job SET number = (SELECT number FROM ranking WHERE job_id = job.id);
DROP TABLE ranking;
"""
IN_TABLE_SQL = """
CREATE TEMP TABLE month AS SELECT due FROM job;
UPDATE job SET number = 1 WHERE '2025-12' NOT IN {};
DROP TABLE month;
"""
ROW_QUERY = "SELECT * FROM job ORDER BY id"


def create_migration_sql(is_control: bool) -> str:
    if "--keyword" in sys.argv:
        return "DELETE FROM job WHERE {} IS NOT NULL;".format('"end"' if is_control else "end")
    if "--in-table" in sys.argv:
        return IN_TABLE_SQL.format("(SELECT due FROM month)" if is_control else "month")
    return NUMBER_SQL.format("LIMIT -1" if is_control else "")


def check_late_edit_listing(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("laptop")
    fleet.execute_sql("laptop", LATE_EDIT_SQL)
    migration_sql = create_migration_sql(is_control)
    fleet.publish_migration(migration_sql)
    fleet.sync_all()
    expected_rows = query_plain_sqlite([SCHEMA_SQL, LATE_EDIT_SQL, migration_sql], ROW_QUERY)
    for site in HEADQUARTERS, "laptop":
        rows = fleet.query_rows(site, ROW_QUERY)
        check_true(
            rows == expected_rows or bool(list_dropped_values(fleet, site)),
            f"site={site} lists no missed edit: expected {expected_rows}, got {rows}",
        )


if __name__ == "__main__":
    run_scenario(check_late_edit_listing)
