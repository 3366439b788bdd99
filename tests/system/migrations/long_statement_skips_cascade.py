#!/usr/bin/env python3
"""SCHEMA-5, SCHEMA-8: an UPDATE of over 100,000 tokens renames and renumbers 15,000 parts. ON UPDATE CASCADE moves their stock.

The control has 1,000 parts.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, run_scenario
from support.large_data import format_series, try_publish_migration


def renumber_parts(fleet: Fleet, is_control: bool) -> None:
    row_count = 1_000 if is_control else 15_000
    fleet.start_headquarters(
        f"""CREATE TABLE part(sku TEXT PRIMARY KEY, name TEXT);
        CREATE TABLE stock(id INTEGER PRIMARY KEY, sku TEXT REFERENCES part ON UPDATE CASCADE);
        {format_series(row_count)} INSERT INTO part SELECT 'old-' || i, 'part' FROM series; INSERT INTO stock(sku) SELECT sku FROM part"""
    )
    fleet.add_devices("a")
    values = ",\n".join(f"('old-{index}', 'new-{index}', 'valve {index}')" for index in range(1, row_count + 1))
    if try_publish_migration(
        fleet,
        f"UPDATE part SET name = catalog.column3, sku = catalog.column2 FROM (VALUES {values}) AS catalog WHERE sku = catalog.column1;",
    ):
        fleet.sync_all()
        fleet.check_all_devices(
            "SELECT count(*) FROM stock JOIN part USING (sku) WHERE sku LIKE 'new-%'", [(row_count,)]
        )


run_scenario(renumber_parts)
