#!/usr/bin/env python3
"""SCHEMA-5, SCHEMA-8: an UPDATE of over 100,000 tokens sets names and prices. The rows of its UPDATE OF trigger reach every site.

The control has 1,000 parts instead of 15,000.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, run_scenario
from support.large_data import format_series, try_publish_migration


def update_price_list(fleet: Fleet, is_control: bool) -> None:
    row_count = 1_000 if is_control else 15_000
    fleet.start_headquarters(
        f"""CREATE TABLE part(id INTEGER PRIMARY KEY, name TEXT, cents INT);
        CREATE TABLE price_history(part_id INT, old_cents INT, PRIMARY KEY (part_id, old_cents));
        CREATE TRIGGER record_price AFTER UPDATE OF cents ON part BEGIN INSERT INTO price_history VALUES (old.id, old.cents); END;
        {format_series(row_count)} INSERT INTO part SELECT i, 'part', 100 FROM series"""
    )
    fleet.add_devices("a")
    values = ",\n".join(f"({index}, 'valve {index}', {100 + index})" for index in range(1, row_count + 1))
    if try_publish_migration(
        fleet,
        f"UPDATE part SET name = catalog.column2, cents = catalog.column3 FROM (VALUES {values}) AS catalog WHERE id = catalog.column1;",
    ):
        fleet.sync_all()
        fleet.check_all_devices(
            "SELECT count(*), (SELECT count(*) FROM price_history) FROM part WHERE cents > 100",
            [(row_count, row_count)],
        )


run_scenario(update_price_list)
