#!/usr/bin/env python3
"""SCHEMA-5, MERGE-6: a local trigger and its replacement do not both fire for one UPDATE."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario

SCHEMA = """
CREATE TABLE part(id INTEGER PRIMARY KEY, name TEXT NOT NULL, price INTEGER);
INSERT INTO part VALUES (1, 'pipe', 10), (2, 'valve', 20), (3, 'washer', 1);
"""
TRIGGER_SQL = """
CREATE TRIGGER {name} AFTER UPDATE OF price ON part BEGIN
  UPDATE local_total SET total = total + new.price - old.price;
END;
"""
LOCAL_SQL = "CREATE TABLE local_total(total); INSERT INTO local_total SELECT sum(price) FROM part;"
FIRST_SQL = "UPDATE part SET price = price * 2; DROP TRIGGER local_sum;" + TRIGGER_SQL.format(name="local_sum_v2")
SECOND_SQL = "UPDATE part SET name = upper(name);"


def replace_trigger_between_updates(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA)
    fleet.add_devices("a")
    fleet.publish_migration(LOCAL_SQL + TRIGGER_SQL.format(name="local_sum"))
    for sql in [FIRST_SQL, SECOND_SQL] if is_control else [FIRST_SQL + SECOND_SQL]:
        fleet.publish_migration(sql)
    fleet.sync_all()
    for site in "hq", "a":
        check_equal(fleet.query_rows(site, "SELECT total FROM local_total"), [(62,)], f"{site}: local_total")


run_scenario(replace_trigger_between_updates)
