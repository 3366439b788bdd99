#!/usr/bin/env python3
"""SCHEMA-5, B1: a migration that copies a column and then rewrites it keeps the old values in the copy.

Each laptop's application has created the full-text index of docs/schema.md. The control has no such index.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import HEADQUARTERS, Fleet, check_equal, run_scenario
from support.page_writer import SEARCH_SQL


def copy_and_rewrite_column(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(
        """CREATE TABLE job(id INTEGER PRIMARY KEY, fax TEXT, notes TEXT);
                                INSERT INTO job VALUES (1, NULL, 'pump leaks; the customer disputes the invoice');"""
    )
    fleet.add_devices("a", "b")
    if not is_control:
        for site in fleet.devices:
            fleet.execute_sql(site, SEARCH_SQL)
    fleet.publish_migration(
        """ALTER TABLE job ADD COLUMN details TEXT;
                               UPDATE job SET details = notes;
                               UPDATE job SET notes = substr(notes, 1, 10);
                               ALTER TABLE job DROP COLUMN fax;"""
    )
    expected_rows = [("pump leaks; the customer disputes the invoice",)]
    problems = []
    for syncing_site in "ababab":
        exit_code = fleet.run_command("sync", syncing_site, expected_code=None).returncode
        for site in (syncing_site, HEADQUARTERS):
            if (rows := fleet.query_rows(site, "SELECT details FROM job")) != expected_rows:
                problems.append(f"sync {syncing_site} exits {exit_code}: {site} has {rows[0][0]!r}")
    check_equal(problems, [], "wrong values of details")


run_scenario(copy_and_rewrite_column)
