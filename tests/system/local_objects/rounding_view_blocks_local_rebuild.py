#!/usr/bin/env python3
"""O1: an application can rebuild its own local table, which is the content of a full-text table.

Trigger: a sync precedes the rebuild. The control omits it.
"""

import sqlite3
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario

TRIGGER_SQL = """
CREATE TRIGGER local_part_insert AFTER INSERT ON part BEGIN
  INSERT INTO local_document(id, name, price) VALUES (new.id, new.name, new.price);
  INSERT INTO local_search(rowid, name, price) VALUES (new.id, new.name, new.price);
END;
"""
TABLE_SQL = """
CREATE TABLE local_document(id INTEGER PRIMARY KEY, name TEXT, price REAL);
CREATE VIRTUAL TABLE local_search USING fts5(name, price, content='local_document', content_rowid='id');
"""
REBUILD_SQL = f"""
BEGIN;
DROP TRIGGER local_part_insert;
CREATE TABLE local_new_document(id INTEGER PRIMARY KEY, name TEXT NOT NULL, price REAL);
INSERT INTO local_new_document SELECT * FROM local_document;
DROP TABLE local_document;
ALTER TABLE local_new_document RENAME TO local_document;
{TRIGGER_SQL}
COMMIT;
"""


def rebuild_content_table(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE part(id INTEGER PRIMARY KEY, name TEXT, price REAL)")
    fleet.add_devices("a")
    fleet.execute_sql("a", TABLE_SQL + TRIGGER_SQL + "INSERT INTO part VALUES (1, 'bolt', 2.5)")
    if not is_control:
        fleet.sync_device("a")
    try:
        fleet.execute_sql("a", REBUILD_SQL)
        error_message = None
    except sqlite3.Error as error:
        error_message = str(error)
    check_equal(error_message, None, "the error of the rebuild")


run_scenario(rebuild_content_table)
