#!/usr/bin/env python3
"""OPS-7: a corrupt data.db is replaced. A local table must keep the rowids to which its full-text index refers."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, run_scenario
from support.recovery import JOB_SQL, corrupt_table, try_sync_all

NOTE_SQL = """
CREATE TABLE local_note(body TEXT);
INSERT INTO local_note VALUES ('first'), ('pump'), ('valve');
DELETE FROM local_note WHERE body = 'first';
CREATE VIRTUAL TABLE local_search USING fts5(body, content='local_note');
INSERT INTO local_search(local_search) VALUES ('rebuild');
"""


def replace_file_with_local_index(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SQL)
    fleet.add_devices("a")
    fleet.execute_sql("a", NOTE_SQL)
    if not is_control:
        corrupt_table(fleet, "a", "job")
    try_sync_all(fleet)
    fleet.check_all_devices("SELECT body FROM local_search WHERE local_search MATCH 'pump'", [("pump",)])


run_scenario(replace_file_with_local_index)
