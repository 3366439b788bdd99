#!/usr/bin/env python3
"""QUARANTINE-1, QUARANTINE-5: a pinned site applies newer inserts after a migration that only deletes a parent row."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, run_scenario

SCHEMA = """
CREATE TABLE category(id INTEGER PRIMARY KEY, name TEXT);
INSERT INTO category VALUES (1, 'gas'), (2, 'unused');
CREATE TABLE job(id INTEGER PRIMARY KEY, category_id INT REFERENCES category {action});
"""


def insert_after_parent_delete(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA.format(action="" if is_control else "ON DELETE SET NULL"))
    fleet.add_devices("a", "pinned")
    fleet.run_command("pin", "pinned", 1)
    fleet.publish_migration("DELETE FROM category WHERE id = 2;")
    fleet.sync_all()
    fleet.execute_sql("a", "INSERT INTO job VALUES (9, 1)")
    fleet.sync_all()
    fleet.check_all_devices("SELECT * FROM job", [(9, 1)])


run_scenario(insert_after_parent_delete)
