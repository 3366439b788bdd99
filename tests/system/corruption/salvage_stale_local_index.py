#!/usr/bin/env python3
"""A corrupt data.db is replaced. A local index that triggers maintain must also cover the rows of the snapshot."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario
from support.driver_scenarios import corrupt_table

MIGRATION_SQL = """
CREATE VIRTUAL TABLE local_search USING fts5(note, content='job', content_rowid='id');
CREATE TRIGGER local_search_insert AFTER INSERT ON job BEGIN
  INSERT INTO local_search(rowid, note) VALUES (NEW.id, NEW.note);
END;
CREATE TRIGGER local_search_update AFTER UPDATE ON job BEGIN
  INSERT INTO local_search(local_search, rowid, note) VALUES ('delete', OLD.id, OLD.note);
  INSERT INTO local_search(rowid, note) VALUES (NEW.id, NEW.note);
END;
"""


def replace_file_with_local_index(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE job(id INTEGER PRIMARY KEY, note TEXT);")
    fleet.add_devices("a", "b")
    fleet.publish_migration(MIGRATION_SQL)
    fleet.sync_all()
    fleet.execute_sql("b", "INSERT INTO job VALUES (1, 'replace the pump')")
    fleet.sync_device("b")
    if not is_control:
        corrupt_table(fleet, "a", "_syncline_vector")  # The trigger.
    fleet.sync_all()
    matches = fleet.query_rows("a", "SELECT rowid FROM local_search('pump')")
    fleet.execute_sql("b", "UPDATE job SET note = 'replace the valve'")
    fleet.sync_device("b")
    result = fleet.run_command("sync", "a", expected_code=None)
    print(result.stderr)
    check_equal((matches, result.returncode), ([(1,)], 0), "a: search result, and exit code of the next sync")


run_scenario(replace_file_with_local_index)
