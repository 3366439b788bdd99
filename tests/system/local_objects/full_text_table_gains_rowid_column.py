#!/usr/bin/env python3
"""O1: sync does not change the columns of an FTS4 table that takes them from its content table.

Trigger: the content table has a REAL column. In the control that column is an INTEGER.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario

SEARCH_SQL = """
CREATE VIRTUAL TABLE local_search USING fts4(content='part');
CREATE TRIGGER local_search_insert AFTER INSERT ON part BEGIN
  INSERT INTO local_search(docid, code, name, price) VALUES (new.rowid, new.code, new.name, new.price);
END;
INSERT INTO part VALUES ('B7', 'bolt', 20);
"""
QUERY_SQL = "SELECT snippet(local_search, '[', ']', '', 1), * FROM local_search WHERE local_search MATCH 'bolt'"


def sync_with_derived_columns(fleet: Fleet, is_control: bool) -> None:
    price_type = "INTEGER" if is_control else "REAL"
    fleet.start_headquarters(f"CREATE TABLE part(code TEXT PRIMARY KEY, name TEXT, price {price_type})")
    fleet.add_devices("a")
    fleet.execute_sql("a", SEARCH_SQL)
    expected_rows = fleet.query_rows("a", QUERY_SQL)
    fleet.sync_device("a")
    check_equal(fleet.query_rows("a", QUERY_SQL), expected_rows, "the result of the search after a sync")


run_scenario(sync_with_derived_columns)
