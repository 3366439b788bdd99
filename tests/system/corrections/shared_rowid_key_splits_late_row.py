#!/usr/bin/env python3
"""A late row that a file splits into two tables under its hidden rowid has one key in both (P12).

Trigger: both tables take `rowid` as their key, and the correction gives the late part another key in each. In the
control the second table declares a foreign key to the first.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.migrations import count_listed_edits, query_plain_sqlite, wait_for_corrections
from fleet import HEADQUARTERS, Fleet, check_true, run_scenario

SCHEMA_SQL = """
CREATE TABLE part(code TEXT PRIMARY KEY, price INTEGER);
INSERT INTO part VALUES ('pump', 10), ('valve', 20);
"""
EDIT_SQL = "INSERT INTO part VALUES ('washer', 4)"
MIGRATION_TEMPLATE = """
CREATE TABLE article(id INTEGER PRIMARY KEY, code TEXT);
INSERT INTO article SELECT rowid, code FROM part;
CREATE TABLE article_price(article_id INTEGER PRIMARY KEY {clause}, price INTEGER);
INSERT INTO article_price SELECT rowid, price FROM part;
DROP TABLE part;
"""
QUERY = "SELECT code, price FROM article LEFT JOIN article_price ON article_id = id ORDER BY 1"


def insert_part_offline(fleet: Fleet, is_control: bool) -> None:
    migrations = [MIGRATION_TEMPLATE.format(clause="REFERENCES article" if is_control else "")]
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("ana")
    fleet.execute_sql("ana", EDIT_SQL)
    for sql in migrations:
        fleet.publish_migration(sql)
    fleet.sync_device("ana")
    wait_for_corrections(fleet, "ana")
    fleet.sync_all()

    expected_rows = query_plain_sqlite([SCHEMA_SQL, EDIT_SQL, *migrations], QUERY)
    for site in "ana", HEADQUARTERS:
        rows, listed_count = fleet.query_rows(site, QUERY), count_listed_edits(fleet, site)
        check_true(
            (rows, listed_count) == (expected_rows, 0), f"{site=} has {rows=}, {listed_count=}; {expected_rows=}"
        )


run_scenario(insert_part_offline)
