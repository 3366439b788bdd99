#!/usr/bin/env python3
"""O2: a local trigger that removes a row from a full-text table by its values finds that row.

Trigger: the price has over 13 digits. In the control it is 3.5.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario

SEARCH_SQL = """
CREATE VIRTUAL TABLE local_search USING fts5(name, price);
CREATE TRIGGER local_search_insert AFTER INSERT ON part BEGIN
  INSERT INTO local_search VALUES (new.name, new.price);
END;
CREATE TRIGGER local_search_delete AFTER DELETE ON part BEGIN
  DELETE FROM local_search WHERE name = old.name AND price = old.price;
END;
"""


def delete_indexed_row(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE part(id INTEGER PRIMARY KEY, name TEXT, price REAL)")
    fleet.add_devices("a")
    fleet.execute_sql("a", SEARCH_SQL + f"INSERT INTO part VALUES (1, 'bolt', {'3.5' if is_control else '3 * 1.1'})")
    fleet.sync_device("a")
    fleet.execute_sql("a", "DELETE FROM part")
    fleet.sync_device("a")
    check_equal(fleet.query_rows("a", "SELECT * FROM local_search('bolt')"), [], "the matches of a deleted part")


run_scenario(delete_indexed_row)
