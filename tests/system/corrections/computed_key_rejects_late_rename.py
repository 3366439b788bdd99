#!/usr/bin/env python3
"""A late rename of a customer reaches the copy that a file has made under min(id) (P12).

Trigger: the file groups by the name, so the renamed customer counts as another row for its own key, and the edit is
rejected. The control's file copies `id` without an aggregate.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.migrations import count_listed_edits, query_plain_sqlite, wait_for_corrections
from fleet import HEADQUARTERS, Fleet, check_true, run_scenario

SCHEMA_SQL = """
CREATE TABLE customer(id INTEGER PRIMARY KEY, name TEXT);
INSERT INTO customer VALUES (1, 'Acme'), (2, 'Baker');
"""
EDIT_SQL = "UPDATE customer SET name = 'Baker Ltd' WHERE id = 2"
MIGRATION_TEMPLATE = "CREATE TABLE client(id INTEGER PRIMARY KEY, name TEXT UNIQUE); INSERT INTO client {select};"
GROUP_SQL = "SELECT min(id), name FROM customer GROUP BY name"
CONTROL_SQL = "SELECT id, name FROM customer"
QUERY = "SELECT name FROM client ORDER BY 1"


def rename_customer_offline(fleet: Fleet, is_control: bool) -> None:
    migrations = [MIGRATION_TEMPLATE.format(select=CONTROL_SQL if is_control else GROUP_SQL)]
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


run_scenario(rename_customer_offline)
