#!/usr/bin/env python3
"""A site with drift never sends the cascade of a DROP TABLE, and `repair` undoes it (X6, B1).

Trigger: an ORM rebuilds a parent table and its child on one laptop, and the application then inserts one child row.
In the control, it inserts none.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario

CUSTOMER_COLUMNS = "id INTEGER PRIMARY KEY, name VARCHAR(255)"
JOB_COLUMNS = "id UUID PRIMARY KEY, title VARCHAR(255), customerId INTEGER REFERENCES customer(id)"
SCHEMA_SQL = f"""
CREATE TABLE customer({CUSTOMER_COLUMNS});
CREATE TABLE job({JOB_COLUMNS} ON DELETE CASCADE ON UPDATE CASCADE);
INSERT INTO customer VALUES (1, 'Acme');
INSERT INTO job VALUES ('a', 'first', 1), ('b', 'second', 1);
"""
# Sequelize 6 sends these statements for changeColumn() and sync({alter: true}), with foreign keys on.
REBUILD_SQL = """
PRAGMA foreign_keys = ON;
CREATE TABLE IF NOT EXISTS {table}_backup({columns});
INSERT INTO {table}_backup SELECT * FROM {table};
DROP TABLE {table};
CREATE TABLE IF NOT EXISTS {table}({columns});
INSERT INTO {table} SELECT * FROM {table}_backup;
DROP TABLE {table}_backup;
"""


def rebuild_tables(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("ana", "ben")
    fleet.execute_sql("ana", REBUILD_SQL.format(table="customer", columns=CUSTOMER_COLUMNS))
    fleet.execute_sql("ana", REBUILD_SQL.format(table="job", columns=JOB_COLUMNS))
    if not is_control:
        fleet.execute_sql("ana", "INSERT INTO job VALUES ('c', 'new', 1)")
    sync_output = fleet.run_command("sync", "ana", expected_code=1).stdout
    repair_result = fleet.run_command("repair", "ana", expected_code=None)
    fleet.sync_all()

    rows = fleet.query_rows("ben", "SELECT title FROM job WHERE title <> 'new' ORDER BY id")
    description = f"the old jobs at site=ben, after {sync_output!r} and repair's exit code {repair_result.returncode}"
    check_equal(rows, [("first",), ("second",)], description)


run_scenario(rebuild_tables)
