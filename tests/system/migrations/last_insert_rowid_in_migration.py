#!/usr/bin/env python3
"""SCHEMA-5, SCHEMA-8: last_insert_rowid() in a migration must be the key of the file's previous INSERT."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, run_scenario
from support.migrations import query_plain_sqlite, write_migration

SCHEMA = """
CREATE TABLE checklist(id INTEGER PRIMARY KEY, name TEXT);
CREATE TABLE item(id INTEGER PRIMARY KEY, checklist_id INTEGER NOT NULL REFERENCES checklist, title TEXT);
INSERT INTO checklist VALUES (1, 'boiler'), (2, 'lift'), (3, 'meter'), (4, 'pump'), (5, 'valve');
"""
MIGRATION = """
INSERT INTO checklist(name) VALUES ('heat pump');
INSERT INTO item(checklist_id, title) VALUES (last_insert_rowid(), 'check refrigerant');
"""
QUERY = "SELECT name, title FROM item JOIN checklist ON checklist.id = checklist_id ORDER BY title"


def insert_parent_and_child(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA)
    fleet.add_devices("a")
    edit = f"INSERT INTO item VALUES ({1 if is_control else 'NULL'}, 1, 'bleed radiators')"  # NULL assigns a key.
    fleet.execute_sql("a", edit)
    fleet.sync_all()
    write_migration(fleet, MIGRATION)
    result = fleet.run_command("migrate", "hq", fleet.root / "migrations", "--yes", expected_code=None)
    fleet.sync_all()
    published_sql = MIGRATION if result.returncode == 0 else ""  # A fix may refuse.
    fleet.check_all_devices(QUERY, query_plain_sqlite([SCHEMA, edit, published_sql], QUERY))


run_scenario(insert_parent_and_child)
