#!/usr/bin/env python3
"""SCHEMA-5, SCHEMA-14: a file's trailing local statements see the rows that it has inserted and deleted."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario

SCHEMA = """
CREATE TABLE part(id INTEGER PRIMARY KEY, name TEXT NOT NULL, price INTEGER);
INSERT INTO part VALUES (1, 'pipe', 10), (2, 'valve', 20), (3, 'washer', 1);
"""
STATEMENTS = [
    "INSERT INTO part VALUES (9, 'boiler', 3000); DELETE FROM part WHERE id = 1;",
    """
    CREATE VIRTUAL TABLE local_search USING fts5(name, content='part', content_rowid='id');
    INSERT INTO local_search(local_search) VALUES ('rebuild');
    """,
]


def index_seeded_rows(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA)
    fleet.add_devices("a")
    for sql in STATEMENTS if is_control else ["".join(STATEMENTS)]:
        fleet.publish_migration(sql)
    fleet.sync_all()
    for site in "hq", "a":
        rows = fleet.query_rows(site, "SELECT rowid FROM local_search('boiler OR pipe')")
        check_equal(rows, [(9,)], f"{site}: matches")


run_scenario(index_seeded_rows)
