#!/usr/bin/env python3
"""O2: a joining site gets the local rows that a migration selects, or `status` names the table (local-objects.md).

The file copies each part's stock, which includes its movements, and a trigger adds each later movement.
Trigger: the site joins after the migration. The control joins before it.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, run_scenario

SCHEMA_SQL = """
CREATE TABLE part(id INTEGER PRIMARY KEY, stock INTEGER);
CREATE TABLE movement(id INTEGER PRIMARY KEY, part_id INTEGER REFERENCES part, quantity INTEGER);
INSERT INTO part VALUES (1, 10);
INSERT INTO movement VALUES (1, 1, 10);
"""
MIGRATION_SQL = """
CREATE TABLE local_stock(part_id INTEGER PRIMARY KEY, stock INTEGER);
INSERT INTO local_stock SELECT id, stock FROM part;
CREATE TRIGGER local_stock_insert AFTER INSERT ON movement BEGIN
  INSERT INTO local_stock VALUES (new.part_id, new.quantity) ON CONFLICT DO UPDATE SET stock = stock + new.quantity;
END;
"""


def join_after_migration(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    if is_control:
        fleet.add_devices("a")
    fleet.publish_migration(MIGRATION_SQL)
    if not is_control:
        fleet.add_devices("a")
    fleet.sync_all()
    if "local_stock" not in fleet.run_command("status", "a").stdout:
        fleet.check_all_devices("SELECT * FROM local_stock", [(1, 10)])


run_scenario(join_after_migration)
