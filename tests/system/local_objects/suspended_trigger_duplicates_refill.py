#!/usr/bin/env python3
"""SCHEMA-5, SCHEMA-14: a file that drops a local trigger, inserts rows, refills the index and creates the trigger
again indexes each row once, also if it inserts a row before the DROP. The control publishes that INSERT separately.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario

SCHEMA = """
CREATE TABLE part(id INTEGER PRIMARY KEY, name TEXT NOT NULL);
INSERT INTO part VALUES (1, 'pipe');
CREATE TABLE feature(name TEXT PRIMARY KEY);
"""
TRIGGER_SQL = """
CREATE TRIGGER local_{0}_insert AFTER INSERT ON {0} BEGIN INSERT INTO local_search VALUES (new.id, new.name); END;
"""
INDEX_SQL = """
CREATE VIRTUAL TABLE {0} USING fts5(part_id UNINDEXED, name);
INSERT INTO {0} SELECT id, name FROM part;
"""


def start_indexed_fleet(fleet: Fleet) -> None:
    fleet.start_headquarters(SCHEMA)
    fleet.add_devices("a")
    fleet.publish_migration(INDEX_SQL.format("local_search") + TRIGGER_SQL.format("part"))


def refill_suspended_index(fleet: Fleet, is_control: bool) -> None:
    start_indexed_fleet(fleet)
    first_sql = "INSERT INTO part VALUES (2, 'valve');"
    last_sql = """
        DROP TRIGGER local_part_insert;
        DELETE FROM local_search;
        INSERT INTO part VALUES (3, 'boiler');
        INSERT INTO local_search SELECT id, name FROM part;
        """ + TRIGGER_SQL.format(
        "part"
    )
    for sql in (first_sql, last_sql) if is_control else (first_sql + last_sql,):
        fleet.publish_migration(sql)
    fleet.sync_all()
    for site in "hq", "a":
        rows = fleet.query_rows(site, "SELECT part_id FROM local_search ORDER BY 1")
        check_equal(rows, [(1,), (2,), (3,)], f"{site}: indexed parts")


if __name__ == "__main__":
    run_scenario(refill_suspended_index)
