#!/usr/bin/env python3
"""P1, SCHEMA-2, SCHEMA-8: one `migrate` of several files must keep the data statements of every file."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario
from support.migrations import count_listed_edits, query_plain_sqlite, write_migration

SCHEMA = """
CREATE TABLE customer(id INTEGER PRIMARY KEY, name TEXT, phone TEXT);
INSERT INTO customer VALUES (1, 'Acme', '555-0101'), (2, 'Borg', '555-0102');
"""
FIRST_MIGRATION = """
CREATE TABLE phone(customer_id INTEGER, number TEXT, PRIMARY KEY (customer_id, number));
INSERT INTO phone SELECT id, phone FROM customer;
ALTER TABLE customer DROP phone;
INSERT INTO customer VALUES (3, 'Internal');
"""
SECOND_MIGRATION = "ALTER TABLE customer ADD email TEXT;"
QUERY = "SELECT name, number FROM customer LEFT JOIN phone ON customer_id = id ORDER BY id"


def publish_two_files(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA)
    fleet.add_devices("a")
    if is_control:  # One `migrate` for each file.
        fleet.publish_migration(FIRST_MIGRATION)
    else:
        write_migration(fleet, FIRST_MIGRATION)
    fleet.publish_migration(SECOND_MIGRATION)
    fleet.sync_all()
    expected_rows = query_plain_sqlite([SCHEMA, FIRST_MIGRATION, SECOND_MIGRATION], QUERY)
    rows_by_site = {site: fleet.query_rows(site, QUERY) for site in ("hq", "a")}
    check_equal(
        rows_by_site,
        dict.fromkeys(rows_by_site, expected_rows),
        f"customers and phones, with listed_count={count_listed_edits(fleet, 'hq')}",
    )


run_scenario(publish_two_files)
