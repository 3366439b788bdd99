#!/usr/bin/env python3
"""SCHEMA-10: headquarters archives the rows that a migration removes.

Trigger: a file deletes a table's rows and inserts others, which get the same keys. The control inserts other keys.
"""

import contextlib
import sqlite3
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, HEADQUARTERS, check_equal, run_scenario


def refill_table(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(
        "CREATE TABLE tariff(id INTEGER PRIMARY KEY, name TEXT); INSERT INTO tariff VALUES (1, 'day'), (2, 'night');"
    )
    fleet.publish_migration(f"DELETE FROM tariff; INSERT INTO tariff VALUES ({3 if is_control else 1}, 'flat');")
    (archive_file,) = (fleet.root / HEADQUARTERS).glob("archive/V2-*.db")
    with contextlib.closing(sqlite3.connect(archive_file)) as connection:
        check_equal(
            connection.execute("SELECT * FROM tariff ORDER BY id").fetchall(),
            [(1, "day"), (2, "night")],
            "archived rows",
        )


run_scenario(refill_table)
