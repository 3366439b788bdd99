#!/usr/bin/env python3
"""P7: a local full-text trigger fails on one received edit. The site must go on merging."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario
from support.depot_links import count_rows, poll_until

SCHEMA_SQL = """
CREATE TABLE job(id INTEGER PRIMARY KEY, note TEXT); INSERT INTO job VALUES (1, 'replace the pump');
CREATE TABLE invoice(id INTEGER PRIMARY KEY, total INTEGER);
"""
# The external-content index and triggers of SQLite's FTS5 manual. Existing rows are not indexed until a 'rebuild'.
INDEX_SQL = """
CREATE VIRTUAL TABLE local_search USING fts5(note, content='job', content_rowid='id');
CREATE TRIGGER local_search_update AFTER UPDATE ON job BEGIN
  INSERT INTO local_search(local_search, rowid, note) VALUES ('delete', OLD.id, OLD.note);
  INSERT INTO local_search(rowid, note) VALUES (NEW.id, NEW.note);
END;
"""


def merge_with_failing_index(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("a", "b", "c")
    for site in ("hq", "c"):
        fleet.execute_sql(site, INDEX_SQL)
        if is_control:
            fleet.execute_sql(site, "INSERT INTO local_search(local_search) VALUES ('rebuild')")
    fleet.execute_sql("a", "UPDATE job SET note = 'replace the valve'")
    fleet.execute_sql("b", "INSERT INTO invoice VALUES (1, 100)")
    for site in ("a", "b", "c", "c", "c"):
        result = fleet.run_command("sync", site, expected_code=None)
        print(site, result.returncode, " ".join(result.stderr.split())[-330:])
    poll_until(lambda: count_rows(fleet, "hq", "invoice") > 0, 60)
    print("restarts of hq:", (fleet.root / "hq.log").read_text().count("reopening the site"))
    for site in ("c", "hq"):
        check_equal(fleet.query_rows(site, "SELECT * FROM invoice"), [(1, 100)], f"{site}: the other author's edit")


run_scenario(merge_with_failing_index)
