#!/usr/bin/env python3
"""SCHEMA-1: generated columns accept the printf() and strftime() formats that docs/schema.md lists.

The control computes the same text without a format.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario
from support.migrations import write_migration

EXPRESSIONS = ["printf('WO-%d', number)", "printf('%s', number)", "strftime('%Y', number, 'unixepoch')"]
CONTROL_EXPRESSIONS = ["'WO-' || number", "CAST(number AS TEXT)", "substr(date(number, 'unixepoch'), 1, 4)"]


def publish_formatted_columns(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE job(id INTEGER PRIMARY KEY);")
    expressions = CONTROL_EXPRESSIONS if is_control else EXPRESSIONS
    columns = ", ".join(f"text{index} TEXT AS ({expression})" for index, expression in enumerate(expressions))
    write_migration(fleet, f"CREATE TABLE ticket(id INTEGER PRIMARY KEY, number INTEGER, {columns});")
    result = fleet.run_command("migrate", "hq", fleet.root / "migrations", "--yes", expected_code=None)
    check_equal(result.returncode, 0, f"migrate's exit code, with stderr={result.stderr!r}")
    fleet.execute_sql("hq", "INSERT INTO ticket VALUES (1, 7)")
    check_equal(fleet.query_rows("hq", "SELECT * FROM ticket"), [(1, 7, "WO-7", "7", "1970")], "hq's tickets")


run_scenario(publish_formatted_columns)
