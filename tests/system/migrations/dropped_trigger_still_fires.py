#!/usr/bin/env python3
"""SCHEMA-5, SCHEMA-14: a local trigger does not fire for an UPDATE between its DROP and its CREATE."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario

SCHEMA = """
CREATE TABLE part(id INTEGER PRIMARY KEY, name TEXT NOT NULL, price INTEGER);
INSERT INTO part VALUES (1, 'pipe', 10), (2, 'valve', 20), (3, 'washer', 1);
"""
TRIGGER_SQL = """
CREATE TRIGGER local_invalidate AFTER UPDATE OF price ON part BEGIN
  DELETE FROM local_quote WHERE part_id = new.id;
END;
"""
STATEMENTS = ["DROP TRIGGER local_invalidate; UPDATE part SET price = price * 100;", TRIGGER_SQL]


def suspend_trigger_during_update(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA)
    fleet.add_devices("a")
    fleet.publish_migration("CREATE TABLE local_quote(part_id, note);" + TRIGGER_SQL)
    fleet.sync_all()
    fleet.execute_sql("a", "INSERT INTO local_quote VALUES (1, 'draft')")
    for sql in STATEMENTS if is_control else ["".join(STATEMENTS)]:
        fleet.publish_migration(sql)
    fleet.sync_all()
    check_equal(fleet.query_rows("a", "SELECT * FROM local_quote"), [(1, "draft")], "a: local_quote")


run_scenario(suspend_trigger_during_update)
