#!/usr/bin/env python3
"""SCHEMA-5: a transform skips a late row for which NOT NULL ON CONFLICT IGNORE rejects its result.

In the control the statement has an equivalent WHERE clause.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.migrations import query_plain_sqlite
from fleet import Fleet, run_scenario

SCHEMA_SQL = "CREATE TABLE job(id INTEGER PRIMARY KEY, due TEXT NOT NULL ON CONFLICT IGNORE, is_parsed INT);"
EDIT_SQL = "INSERT INTO job VALUES (1, 'next week', 0), (2, '2026-03-01 08:00', 0)"
JOB_QUERY = "SELECT * FROM job ORDER BY id"


def transform_rejected_row(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("laptop")
    fleet.execute_sql("laptop", EDIT_SQL)
    sql = "UPDATE job SET due = date(due), is_parsed = 1" + (" WHERE date(due) NOT NULL;" if is_control else ";")
    fleet.publish_migration(sql)
    fleet.sync_all()
    fleet.check_all_devices(JOB_QUERY, query_plain_sqlite([SCHEMA_SQL, EDIT_SQL, sql], JOB_QUERY))


run_scenario(transform_rejected_row)
