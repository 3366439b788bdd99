#!/usr/bin/env python3
"""SCHEMA-5: a late edit that changes the order in which INSERT ... SELECT numbers rows must be listed.

Triggers, one per option. In each, an offline laptop writes the column that decides the order:
- default: the SELECT gives the INTEGER PRIMARY KEY as NULL;
- `--rowid`: the target has another primary key, and a later statement reads its rowids;
- `--index`: INDEXED BY gives the order.
The control adds ORDER BY with `LIMIT -1`, which gives the same rows.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from migrations.missed_input_columns_not_listed import LATE_EDIT_SQL, ROW_QUERY, SCHEMA_SQL
from support.migrations import list_dropped_values, query_plain_sqlite
from fleet import HEADQUARTERS, Fleet, check_true, run_scenario


def create_migration_sql(is_control: bool) -> str:
    columns, copy_sql = "number INTEGER PRIMARY KEY, job_id INT", "SELECT NULL, id FROM job ORDER BY due"
    if "--rowid" in sys.argv:
        columns, copy_sql = "job_id INT PRIMARY KEY", "SELECT id FROM job ORDER BY due"
    elif "--index" in sys.argv:
        copy_sql = "(job_id) SELECT id FROM job INDEXED BY job_due" + (" ORDER BY due" if is_control else "")
    return f"""
        CREATE TEMP TABLE ranking({columns});
        INSERT INTO ranking {copy_sql} {'LIMIT -1' if is_control else ''};
        UPDATE job SET number = (SELECT rowid FROM ranking WHERE job_id = job.id);
        DROP TABLE ranking;"""


def number_rows_in_order(fleet: Fleet, is_control: bool) -> None:
    scripts = [SCHEMA_SQL + "CREATE INDEX job_due ON job(due);", LATE_EDIT_SQL, create_migration_sql(is_control)]
    fleet.start_headquarters(scripts[0])
    fleet.add_devices("laptop")
    fleet.execute_sql("laptop", LATE_EDIT_SQL)
    fleet.publish_migration(scripts[-1])
    fleet.sync_all()
    expected_rows, rows = query_plain_sqlite(scripts, ROW_QUERY), fleet.query_rows(HEADQUARTERS, ROW_QUERY)
    listed_counts = {site: len(list_dropped_values(fleet, site)) for site in (HEADQUARTERS, "laptop")}
    check_true(
        rows == expected_rows or all(listed_counts.values()),
        f"listed_counts={listed_counts}: expected {expected_rows}, got {rows}",
    )


run_scenario(number_rows_in_order)
