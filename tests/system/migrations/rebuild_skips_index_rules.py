#!/usr/bin/env python3
"""CLIENT-1, SCHEMA-12: a rebuild that retypes an index's input is refused, or keeps the index valid.

The control uses a value on which the SQLite versions agree. Python's sqlite3 module must use SQLite 3.40.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, SetupError, check_equal, run_scenario

INDEX_SQL = "CREATE INDEX part_label ON part(size || ' ' || unit);"
MIGRATION = """
CREATE TABLE new_part(id INTEGER PRIMARY KEY, size REAL, unit TEXT);
INSERT INTO new_part SELECT id, size, unit FROM part;
DROP TABLE part;
ALTER TABLE new_part RENAME TO part;
"""


def retype_indexed_column(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE part(id INTEGER PRIMARY KEY, size INTEGER, unit TEXT);" + INDEX_SQL)
    fleet.add_devices("a")
    try:
        fleet.publish_migration(MIGRATION + INDEX_SQL)
    except SetupError as error:
        if "Fix:" in str(error):
            return  # A refusal with a fix keeps the promise.
        raise
    fleet.sync_device("a")
    fleet.execute_sql("a", f"INSERT INTO part VALUES (1, 10 / {4.0 if is_control else 25.4}, 'in')")
    fleet.sync_all()
    for site in ("hq", "a"):
        check_equal(fleet.query_rows(site, "SELECT id FROM part NOT INDEXED"), [(1,)], f"{site}: parts")
        check_equal(fleet.query_rows(site, "PRAGMA integrity_check"), [("ok",)], f"{site}: integrity_check")


run_scenario(retype_indexed_column)
