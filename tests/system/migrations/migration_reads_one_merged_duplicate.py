#!/usr/bin/env python3
"""C1, P12: a statement of a migration reads the rows that the same query returns at headquarters, or `migrate` refuses it.

The file moves each part's quantity to a new table, through a join on the UNIQUE column `code`, and drops the old column.
Trigger: two laptops have each added a part with one code, and the merge has kept both. In the control the codes differ.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.migrations import count_listed_edits, write_migration
from fleet import HEADQUARTERS, Fleet, check_equal, run_scenario

SCHEMA_SQL = """
CREATE TABLE part(id INTEGER PRIMARY KEY, code TEXT UNIQUE, quantity INTEGER);
CREATE TABLE shelf(id INTEGER PRIMARY KEY, code TEXT);
INSERT INTO shelf VALUES (1, 'SEAL'), (2, 'GASKET');
"""
SOURCE_QUERY = "SELECT part.id, shelf.id, quantity FROM shelf JOIN part ON part.code = shelf.code"
MIGRATION_SQL = f"""
CREATE TABLE stock(part_id INTEGER, shelf_id INTEGER, quantity INTEGER, PRIMARY KEY(part_id, shelf_id));
INSERT INTO stock {SOURCE_QUERY};
ALTER TABLE part DROP quantity;
"""


def move_quantities(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("ana", "ben")
    fleet.execute_sql("ana", "INSERT INTO part VALUES (10, 'SEAL', 30)")
    fleet.execute_sql("ben", f"INSERT INTO part VALUES (11, '{'GASKET' if is_control else 'SEAL'}', 40)")
    fleet.sync_all()
    expected_rows = sorted(fleet.query_rows(HEADQUARTERS, SOURCE_QUERY))
    check_equal(len(expected_rows), 2, "the query's row count before the migration")

    write_migration(fleet, MIGRATION_SQL)
    result = fleet.run_command("migrate", HEADQUARTERS, fleet.root / "migrations", "--yes", expected_code=None)
    if result.returncode == 1 and "duplicate" in result.stderr and not is_control:
        return
    result.check_returncode()
    fleet.sync_device("ben")
    listed_count = count_listed_edits(fleet, HEADQUARTERS) + count_listed_edits(fleet, "ben")
    for site in HEADQUARTERS, "ben":
        rows = sorted(fleet.query_rows(site, "SELECT * FROM stock"))
        check_equal(rows, expected_rows, f"the stock at {site=}, {listed_count=}")


run_scenario(move_quantities)
