#!/usr/bin/env python3
"""SCHEMA-5, MERGE-6: a migration that copies a column into another and drops it fires local triggers, at any size.

The full-text index is that of docs/schema.md. The control drops the column in the next version.
"""

import sqlite3
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario
from support.page_writer import SEARCH_SQL


def move_indexed_column(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(
        """CREATE TABLE job(id INTEGER PRIMARY KEY, notes TEXT, description TEXT);
                                INSERT INTO job VALUES (1, NULL, 'replace the leaking pump');"""
    )
    fleet.add_devices("a")
    fleet.execute_sql("a", SEARCH_SQL)
    statements = ["UPDATE job SET notes = description;", "ALTER TABLE job DROP COLUMN description;"]
    for sql in statements if is_control else [" ".join(statements)]:
        fleet.publish_migration(sql)
    fleet.sync_all()
    [(match_count,)] = fleet.query_rows("a", "SELECT count(*) FROM local_search('pump')")
    try:
        fleet.execute_sql("a", "UPDATE job SET notes = 'done' WHERE id = 1")
        update_result = "saved"
    except sqlite3.DatabaseError as error:
        update_result = str(error)
    check_equal((match_count, update_result), (1, "saved"), "matches of 'pump' and the next UPDATE")


run_scenario(move_indexed_column)
