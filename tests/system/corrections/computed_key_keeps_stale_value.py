#!/usr/bin/env python3
"""A counter that a file computes includes late rows, also if its column is the key and has no references (P12).

Trigger: the next invoice number is an INTEGER PRIMARY KEY, so the correction keeps the number that the late invoice has
used. In the control the column is an INT PRIMARY KEY.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.migrations import count_listed_edits, query_plain_sqlite, wait_for_corrections
from fleet import HEADQUARTERS, Fleet, check_true, run_scenario

SCHEMA_SQL = """
CREATE TABLE invoice(id INTEGER PRIMARY KEY, number INTEGER);
INSERT INTO invoice VALUES (1, 100), (2, 101);
"""
EDIT_SQL = "INSERT INTO invoice(number) VALUES (102)"
MIGRATION_TEMPLATE = """
CREATE TABLE next_invoice(number {type} PRIMARY KEY);
INSERT INTO next_invoice SELECT max(number) + 1 FROM invoice;
"""
QUERY = "SELECT number FROM next_invoice"


def insert_invoice_offline(fleet: Fleet, is_control: bool) -> None:
    migrations = [MIGRATION_TEMPLATE.format(type="INT" if is_control else "INTEGER")]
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


run_scenario(insert_invoice_offline)
