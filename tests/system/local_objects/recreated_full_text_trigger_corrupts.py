#!/usr/bin/env python3
"""A1, O1: a full-text index stays valid if its application drops and creates its own triggers, as at each start.

Trigger: the client recreates the triggers after a sync, and deletes a row whose indexed number has 15 digits.
The control keeps the triggers. Only one SQLite version writes the rows.
"""

import sqlite3
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario

TRIGGER_SQL = """
DROP TRIGGER IF EXISTS local_search_insert;
DROP TRIGGER IF EXISTS local_search_delete;
CREATE TRIGGER local_search_insert AFTER INSERT ON job BEGIN
  INSERT INTO local_search(rowid, notes, hours) VALUES (new.id, new.notes, new.hours);
END;
CREATE TRIGGER local_search_delete AFTER DELETE ON job BEGIN
  INSERT INTO local_search(local_search, rowid, notes, hours) VALUES ('delete', old.id, old.notes, old.hours);
END;
"""


def recreate_triggers(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE job(id INTEGER PRIMARY KEY, notes TEXT, hours REAL)")
    fleet.add_devices("a")
    fleet.execute_sql(
        "a", "CREATE VIRTUAL TABLE local_search USING fts5(notes, hours, content='job', content_rowid='id')"
    )
    fleet.execute_sql("a", TRIGGER_SQL + "INSERT INTO job VALUES (1, 'pump', 10 / 3.0), (2, 'valve', 3.5)")
    fleet.sync_device("a")
    if not is_control:
        fleet.execute_sql("a", TRIGGER_SQL)
    fleet.execute_sql("a", "DELETE FROM job WHERE id = 1")
    try:
        result = fleet.query_rows("a", "SELECT notes FROM local_search('3*')")
    except sqlite3.DatabaseError as error:
        result = str(error)
    check_equal(result, [("valve",)], "the result of the search")


run_scenario(recreate_triggers)
