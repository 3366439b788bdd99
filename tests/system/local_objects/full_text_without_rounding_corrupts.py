#!/usr/bin/env python3
"""A1, O2: a full-text index must stay valid for SQLite 3.40 also where sync does not round its real numbers.

The indexes are a contentless one, and one that a client has refilled without 'rebuild'.
Trigger: a value has over 13 significant digits. The control uses 0.25.
"""

import sqlite3
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, MissingPrerequisite, check_equal, run_scenario

CONTENT_OPTIONS = {"local_contentless": "content=''", "local_refilled": "content='invoice', content_rowid='id'"}
INDEX_SQL = """
CREATE VIRTUAL TABLE {0} USING fts5(amount, {1});
CREATE VIRTUAL TABLE {0}_terms USING fts5vocab({0}, row);
CREATE TRIGGER {0}_insert AFTER INSERT ON invoice BEGIN INSERT INTO {0}(rowid, amount) VALUES (new.id, new.amount); END;
CREATE TRIGGER {0}_delete AFTER DELETE ON invoice BEGIN
  INSERT INTO {0}({0}, rowid, amount) VALUES ('delete', old.id, old.amount);
END;
"""
REFILL_SQL = """
INSERT INTO local_refilled(local_refilled) VALUES ('delete-all');
INSERT INTO local_refilled(rowid, amount) SELECT id, amount FROM invoice;
"""


def delete_merged_row(fleet: Fleet, is_control: bool) -> None:
    if sqlite3.sqlite_version_info >= (3, 52):
        raise MissingPrerequisite("Python's SQLite must be older than 3.52")
    fleet.start_headquarters("CREATE TABLE invoice(id INTEGER PRIMARY KEY, amount REAL);")
    fleet.publish_migration("".join(INDEX_SQL.format(*item) for item in CONTENT_OPTIONS.items()))
    fleet.add_devices("a", "b")
    fleet.execute_sql("a", f"INSERT INTO invoice VALUES (1, {'0.25' if is_control else '1.0 / 3'})")
    fleet.sync_all()
    fleet.execute_sql("b", REFILL_SQL + "DELETE FROM invoice")
    terms = {name: fleet.query_rows("b", f"SELECT term FROM {name}_terms") for name in CONTENT_OPTIONS}
    check_equal(terms, {name: [] for name in CONTENT_OPTIONS}, "the terms of the empty indexes")


run_scenario(delete_merged_row)
