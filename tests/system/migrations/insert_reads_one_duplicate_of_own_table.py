#!/usr/bin/env python3
"""C1, P12: an INSERT of a migration that reads its own table reads every merged duplicate, or `migrate` refuses it.

The file adds a spare for each part with one code.
Trigger: two laptops have each added a part with that code, and the merge has kept both. In the control the codes differ.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.migrations import write_migration
from fleet import HEADQUARTERS, Fleet, check_equal, run_scenario

SOURCE_QUERY = "SELECT 'SPARE-' || id FROM part WHERE code = 'SEAL'"


def add_spares(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE part(id INTEGER PRIMARY KEY, code TEXT UNIQUE);")
    fleet.add_devices("ana", "ben")
    fleet.execute_sql("ana", "INSERT INTO part VALUES (10, 'SEAL')")
    fleet.execute_sql("ben", f"INSERT INTO part VALUES (11, '{'GASKET' if is_control else 'SEAL'}')")
    fleet.sync_all()
    expected_rows = sorted(fleet.query_rows(HEADQUARTERS, SOURCE_QUERY))

    write_migration(fleet, f"INSERT INTO part(code) {SOURCE_QUERY};")
    result = fleet.run_command("migrate", HEADQUARTERS, fleet.root / "migrations", "--yes", expected_code=None)
    if result.returncode == 1 and "duplicate" in result.stderr and not is_control:
        return
    result.check_returncode()
    rows = fleet.query_rows(HEADQUARTERS, "SELECT code FROM part WHERE code LIKE 'SPARE-%' ORDER BY 1")
    check_equal(rows, expected_rows, "the spares at headquarters")


run_scenario(add_spares)
