#!/usr/bin/env python3
"""SCHEMA-7: OR REPLACE must store the default of a NOT NULL column, and ON CONFLICT IGNORE must skip the row.

Trigger: a rebuild adds both constraints to nullable columns. The control copies those columns through coalesce().
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import HEADQUARTERS, Fleet, check_equal, run_scenario


def insert_nulls(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE stock(id INTEGER PRIMARY KEY, amount INT, code TEXT)")
    columns = "id, coalesce(amount, 0), coalesce(code, '')" if is_control else "*"
    fleet.publish_migration(
        "CREATE TABLE next(id INTEGER PRIMARY KEY, amount INT NOT NULL DEFAULT 0, code TEXT NOT NULL ON CONFLICT IGNORE);"
        f"INSERT INTO next SELECT {columns} FROM stock; DROP TABLE stock; ALTER TABLE next RENAME TO stock;"
    )
    for sql in (
        "INSERT OR REPLACE INTO stock VALUES (1, NULL, 'a')",
        "INSERT INTO stock VALUES (2, 5, NULL), (3, 5, 'c')",
    ):
        fleet.run_command("sql", HEADQUARTERS, sql, expected_code=None)
    check_equal(fleet.query_rows(HEADQUARTERS, "SELECT * FROM stock"), [(1, 0, "a"), (3, 5, "c")], "rows of stock")


run_scenario(insert_nulls)
