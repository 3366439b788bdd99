#!/usr/bin/env python3
"""SCHEMA-5: DROP TABLE cascades if the new table of its name does not receive its rows."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario

SCHEMA = """
CREATE TABLE part(id INTEGER PRIMARY KEY, name TEXT NOT NULL, price INTEGER);
INSERT INTO part VALUES (1, 'pipe', 10), (2, 'valve', 20), (3, 'washer', 1);
"""
CHILD_SCHEMA = """
CREATE TABLE stock(id INTEGER PRIMARY KEY, part_id INTEGER REFERENCES part ON DELETE CASCADE, quantity INTEGER);
INSERT INTO stock VALUES (1, 1, 500);
CREATE TABLE retired_part(name TEXT PRIMARY KEY);
"""
ARCHIVE_SQL = "INSERT INTO retired_part SELECT name FROM part;"
REPLACE_SQL = """
DROP TABLE part;
CREATE TABLE part(id INTEGER PRIMARY KEY, name TEXT, supplier TEXT);
INSERT INTO part VALUES (1, 'boiler', 'Acme');
"""


def replace_parent_table(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA + CHILD_SCHEMA)
    fleet.add_devices("a")
    fleet.publish_migration("PRAGMA foreign_keys = ON;" + ("" if is_control else ARCHIVE_SQL) + REPLACE_SQL)
    fleet.sync_all()
    for site in "hq", "a":
        rows = fleet.query_rows(site, "SELECT name, quantity FROM stock LEFT JOIN part ON part.id = part_id")
        check_equal(rows, [], f"{site}: stock")


run_scenario(replace_parent_table)
