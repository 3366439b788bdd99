#!/usr/bin/env python3
"""A1: SQLite 3.40 can open data.db after sync has added rounding to a trigger that this version created.

The trigger indexes a part's name and price as one text, and replaces accented letters with nested calls of replace().
Trigger: it replaces 14 letters. The control replaces 4.
"""

import sqlite3
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario

REPLACEMENTS = list(zip("äöüàâéèêëîïôùç", "aouaaeeeeiiouc"))


def sync_with_nested_expression(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE part(id INTEGER PRIMARY KEY, name TEXT, price REAL)")
    fleet.add_devices("a")
    expression = "lower(new.name || ' ' || new.price)"
    for letter, replacement in REPLACEMENTS[:4] if is_control else REPLACEMENTS:
        expression = f"replace({expression}, '{letter}', '{replacement}')"
    fleet.execute_sql(
        "a",
        f"""CREATE VIRTUAL TABLE local_search USING fts4(body);
        CREATE TRIGGER local_search_insert AFTER INSERT ON part BEGIN
          INSERT INTO local_search(docid, body) VALUES (new.id, {expression});
        END;
        INSERT INTO part VALUES (1, 'bolt', 2.5);""",
    )
    fleet.sync_device("a")
    try:
        result = fleet.query_rows("a", "SELECT name FROM part")
    except sqlite3.DatabaseError as error:
        result = str(error)
    check_equal(result, [("bolt",)], "the result of a query after the sync")


run_scenario(sync_with_nested_expression)
