#!/usr/bin/env python3
"""SCHEMA-5, SCHEMA-14: an index that a file builds between two residual statements has the first one's rows."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario

SCHEMA = """
CREATE TABLE part(id INTEGER PRIMARY KEY, name TEXT);
INSERT INTO part VALUES (1, 'pipe'), (2, 'valve');
CREATE TABLE feature(name TEXT PRIMARY KEY);
"""
INDEX_SQL = """
INSERT INTO part VALUES (9, 'boiler');
DELETE FROM part WHERE id = 1;
CREATE VIRTUAL TABLE local_search USING fts5(name, content='part', content_rowid='id');
CREATE TRIGGER local_search_insert AFTER INSERT ON part BEGIN
  INSERT INTO local_search(rowid, name) VALUES (new.id, new.name);
END;
CREATE TRIGGER local_search_delete AFTER DELETE ON part BEGIN
  INSERT INTO local_search(local_search, rowid, name) VALUES ('delete', old.id, old.name);
END;
INSERT INTO local_search(local_search) VALUES ('rebuild');
"""


def build_index_between_statements(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA)
    fleet.add_devices("a")
    fleet.publish_migration(INDEX_SQL + ("" if is_control else "INSERT INTO feature VALUES ('search');"))
    fleet.sync_all()
    for site in "hq", "a":
        rows = fleet.query_rows(site, "SELECT rowid FROM local_search('boiler OR pipe')")
        check_equal(rows, [(9,)], f"{site}: matches")


run_scenario(build_index_between_statements)
