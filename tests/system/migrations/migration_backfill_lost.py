#!/usr/bin/env python3
"""SCHEMA-5, B1, B2: ADD COLUMN with `UPDATE t SET new = old` copies the values, also in a table of 10 MB.

The next version drops the old column, as an expand-and-contract change does. The control's table is small.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import HEADQUARTERS, Fleet, check_equal, run_scenario
from support.page_writer import format_series


def copy_into_added_column(fleet: Fleet, is_control: bool) -> None:
    row_count = 500 if is_control else 50000
    fleet.start_headquarters(
        f"""
        CREATE TABLE job(id INTEGER PRIMARY KEY, notes TEXT);
        {format_series(row_count)} INSERT INTO job SELECT i, hex(randomblob(100)) FROM series;"""
    )
    fleet.add_devices("a")
    value_counts = {}
    for sql in (
        "ALTER TABLE job ADD COLUMN description TEXT; UPDATE job SET description = notes;",
        "ALTER TABLE job DROP COLUMN notes;",
    ):
        fleet.publish_migration(sql)
        fleet.sync_all()
        for site in (HEADQUARTERS, "a"):
            [(value_counts[f"{site} at V{fleet.schema_version}"],)] = fleet.query_rows(
                site, "SELECT count(description) FROM job"
            )
    check_equal(value_counts, dict.fromkeys(value_counts, row_count), "rows with a description")


run_scenario(copy_into_added_column)
