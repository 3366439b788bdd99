#!/usr/bin/env python3
"""O1, O2: a full-text table has only the rows that its triggers have inserted.

The triggers omit archived jobs. No value is a real number.
Trigger: an indexed column has the type DATE. In the control it is TEXT.
"""

import sqlite3
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario

SEARCH_SQL = """
CREATE VIRTUAL TABLE local_search USING fts5(notes, due, content='job', content_rowid='id');
CREATE TRIGGER local_search_insert AFTER INSERT ON job WHEN NOT new.is_archived BEGIN
  INSERT INTO local_search(rowid, notes, due) VALUES (new.id, new.notes, new.due);
END;
CREATE TRIGGER local_search_delete AFTER DELETE ON job WHEN NOT old.is_archived BEGIN
  INSERT INTO local_search(local_search, rowid, notes, due) VALUES ('delete', old.id, old.notes, old.due);
END;
INSERT INTO job VALUES (1, 'new pump', '2027-01-05', 0), (2, 'old pump', '2020-01-05', 1);
"""


def search_jobs(fleet: Fleet) -> object:
    try:
        return fleet.query_rows("a", "SELECT notes FROM local_search('pump')")
    except sqlite3.DatabaseError as error:
        return str(error)


def sync_with_partial_index(fleet: Fleet, is_control: bool) -> None:
    due_type = "TEXT" if is_control else "DATE"
    fleet.start_headquarters(f"CREATE TABLE job(id INTEGER PRIMARY KEY, notes TEXT, due {due_type}, is_archived INT)")
    fleet.add_devices("a")
    fleet.execute_sql("a", SEARCH_SQL)
    fleet.sync_device("a")
    results = [search_jobs(fleet)]
    fleet.execute_sql("a", "DELETE FROM job WHERE is_archived")
    fleet.sync_device("a")
    results.append(search_jobs(fleet))
    check_equal(results, [[("new pump",)]] * 2, "the matches before and after the DELETE of archived jobs")


run_scenario(sync_with_partial_index)
