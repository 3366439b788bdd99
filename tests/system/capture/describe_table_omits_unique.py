#!/usr/bin/env python3
"""Sequelize's `describeTable` reads a replica's schema (application guide, "Node"; A1).

The script sends the pragmas of Sequelize 6.37 and applies its rule: the last index that names a column decides.
Trigger: they run on a replica's data.db. The control runs them on the plain database that was adopted.
"""

import contextlib
import sqlite3
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario, wait_until

SCHEMA_SQL = "CREATE TABLE customer(id INTEGER PRIMARY KEY AUTOINCREMENT, email TEXT NOT NULL UNIQUE, name TEXT)"


def read_unique_flags(database_path: Path) -> dict[str, bool]:
    with contextlib.closing(sqlite3.connect(database_path)) as connection:
        flags = {row[1]: False for row in connection.execute("PRAGMA TABLE_INFO(`customer`)")}
        for _, index_name, is_unique, *_ in reversed(connection.execute("PRAGMA INDEX_LIST(`customer`)").fetchall()):
            for _, _, column_name in connection.execute(f"PRAGMA INDEX_INFO(`{index_name}`)"):
                flags[column_name] = bool(is_unique)
        return flags


def describe_table(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("ana")
    flags = read_unique_flags(fleet.root / ("base.db" if is_control else "ana/data.db"))
    check_equal(flags, {"id": False, "email": True, "name": False}, "the attribute `unique` of each column")
    fleet.execute_sql("ana", "INSERT INTO customer VALUES (1, 'a', 'Ana')")
    check_blob_writes_refused(fleet, "email", "name")
    fleet.publish_migration("DROP INDEX unique_customer_email; CREATE UNIQUE INDEX customer_name ON customer(name);")
    wait_until(lambda: has_migrated(fleet), "the laptop has the migration")
    check_blob_writes_refused(fleet, "email", "name")
    flags = read_unique_flags(fleet.root / "ana/data.db")
    check_equal(flags, {"id": False, "email": False, "name": True}, "the attribute `unique` after a migration")


def has_migrated(fleet: Fleet) -> bool:
    fleet.sync_device("ana")
    return fleet.query_rows("ana", "SELECT schema_version FROM syncline_status") == [(2,)]


def check_blob_writes_refused(fleet: Fleet, *column_names: str) -> None:
    """An incremental blob write fires no trigger, so each column must keep an index."""
    with fleet.open_database("ana") as connection:
        for column_name in column_names:
            try:
                connection.blobopen("customer", column_name, 1).close()
                outcome = "opened"
            except sqlite3.OperationalError as error:
                outcome = str(error)
            check_equal(outcome, "cannot open indexed column for writing", f"a blob write to {column_name=}")


run_scenario(describe_table)
