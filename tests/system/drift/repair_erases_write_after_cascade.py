#!/usr/bin/env python3
"""`repair` records a missed write, or keeps it in a `local_*` table and exits with 1 (X6, B1).

Trigger: an ORM rebuilds a parent table and its child on one laptop. The cascade empties the child, so the next INSERT
gets the key 1, which a cascaded row had. In the control, only the parent is rebuilt.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_true, run_scenario

CUSTOMER_COLUMNS = "id INTEGER PRIMARY KEY, name VARCHAR(255)"
JOB_COLUMNS = "id INTEGER PRIMARY KEY, title VARCHAR(255), customerId INTEGER REFERENCES customer(id)"
SCHEMA_SQL = f"""
CREATE TABLE customer({CUSTOMER_COLUMNS});
CREATE TABLE job({JOB_COLUMNS} ON DELETE CASCADE ON UPDATE CASCADE);
INSERT INTO customer VALUES (1, 'Acme');
INSERT INTO job VALUES (1, 'first', 1), (2, 'second', 1);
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
    if not is_control:
        fleet.execute_sql("ana", REBUILD_SQL.format(table="job", columns=JOB_COLUMNS))
    fleet.execute_sql("ana", "INSERT INTO job(title, customerId) VALUES ('new', 1)")
    result = fleet.run_command("repair", "ana", expected_code=None)
    fleet.sync_all()

    names = fleet.query_rows("ana", "SELECT name FROM sqlite_schema WHERE type = 'table' AND name GLOB 'local_*_job'")
    tables = ["job"] + [name for (name,) in names if result.returncode == 1]
    is_kept = any(fleet.query_rows("ana", f"SELECT 1 FROM {table} WHERE title = 'new'") for table in tables)
    check_true(is_kept, f"the new job is gone: local tables={names}, exit code={result.returncode}, {result.stdout}")


run_scenario(rebuild_tables)
