#!/usr/bin/env python3
"""B9, B3: a pinned site holds a newer write of a column that the rows of a migration convert."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario

SCHEMA = """
CREATE TABLE invoice(id INTEGER PRIMARY KEY, euros INTEGER, note TEXT);
INSERT INTO invoice VALUES (1, 5, '');
CREATE TABLE currency(id INTEGER PRIMARY KEY, code TEXT NOT NULL, factor INTEGER);
INSERT INTO currency VALUES (1, 'EUR', 100);
"""


def write_converted_column(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA)
    fleet.add_devices("a", "pinned")
    fleet.run_command("pin", "pinned", 1)
    factor_sql = "100" if is_control else "(SELECT factor FROM currency)"
    fleet.publish_migration(
        f"ALTER TABLE invoice RENAME euros TO cents; UPDATE invoice SET cents = cents * {factor_sql};"
    )
    fleet.sync_all()
    fleet.execute_sql("a", "UPDATE invoice SET cents = 700")
    fleet.sync_all()
    check_equal(fleet.query_rows("pinned", "SELECT euros FROM invoice"), [(5,)], "pinned: euros")


run_scenario(write_converted_column)
