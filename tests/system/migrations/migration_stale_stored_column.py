#!/usr/bin/env python3
"""SCHEMA-5, SCHEMA-4, B3: an added column shows its default, also after a large table's STORED column became VIRTUAL.

The laptop receives V2 and V3 together. The control's table is small.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import HEADQUARTERS, Fleet, check_equal, run_scenario
from support.page_writer import format_series


def add_column_after_generated(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(
        f"""
        CREATE TABLE invoice_line(id INTEGER PRIMARY KEY, notes TEXT, quantity INT, price INT,
                                  total INT AS (quantity * price) STORED);
        {format_series(500 if is_control else 120000)}
        INSERT INTO invoice_line SELECT i, hex(randomblob(100)), 3, 500 FROM series;"""
    )
    fleet.add_devices("a")
    fleet.publish_migration("ALTER TABLE invoice_line DROP COLUMN total;")
    fleet.publish_migration("ALTER TABLE invoice_line ADD COLUMN total INT AS (quantity * price) VIRTUAL;")
    fleet.publish_migration("ALTER TABLE invoice_line ADD COLUMN discount INT NOT NULL DEFAULT 0;")
    fleet.sync_all()
    discounts = {
        site: fleet.query_rows(site, "SELECT DISTINCT discount FROM invoice_line") for site in (HEADQUARTERS, "a")
    }
    check_equal(discounts, dict.fromkeys(discounts, [(0,)]), "values of the new column")


run_scenario(add_column_after_generated)
