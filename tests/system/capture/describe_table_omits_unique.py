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
from fleet import Fleet, check_equal, run_scenario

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


run_scenario(describe_table)
