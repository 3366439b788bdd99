#!/usr/bin/env python3
"""C2, P12: a migration's INSERT that reads its own table reads every merged duplicate, and ignores conflicts.

Trigger: two laptops have each added a part with one code, and the merge has kept both. In the control the codes differ.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.migrations import write_migration
from fleet import HEADQUARTERS, Fleet, check_equal, run_scenario

SEAL_CONDITION = "code = 'SEAL'"
# The first statement has over 100,000 tokens.
MIGRATIONS = [
    f"INSERT INTO part SELECT id + 100, 'LONG-' || id FROM part WHERE {SEAL_CONDITION} AND id IN (10{', 11' * 60_000});",
    f"INSERT OR IGNORE INTO part(code) SELECT iif(id = 10, 'VALVE', 'SPARE') FROM part WHERE {SEAL_CONDITION};",
]


def add_spares(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(
        "CREATE TABLE part(id INTEGER PRIMARY KEY, code TEXT UNIQUE); INSERT INTO part VALUES (1, 'VALVE');"
    )
    fleet.add_devices("ana", "ben")
    fleet.execute_sql("ana", "INSERT INTO part VALUES (10, 'SEAL')")
    fleet.execute_sql("ben", f"INSERT INTO part VALUES (11, '{'GASKET' if is_control else 'SEAL'}')")
    fleet.sync_all()
    exit_codes = []
    for sql in MIGRATIONS:
        write_migration(fleet, sql)
        result = fleet.run_command("migrate", HEADQUARTERS, fleet.root / "migrations", "--yes", expected_code=None)
        exit_codes.append(result.returncode)
    rows = fleet.query_rows(HEADQUARTERS, "SELECT code FROM part WHERE id NOT IN (1, 10, 11) ORDER BY 1")
    expected_rows = [("LONG-10",)] if is_control else [("LONG-10",), ("LONG-11",), ("SPARE",)]
    check_equal((exit_codes, rows), ([0, 0], expected_rows), "the exit codes of migrate, and the added parts")


run_scenario(add_spares)
