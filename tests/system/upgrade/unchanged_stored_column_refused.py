#!/usr/bin/env python3
"""SCHEMA-7: a rebuild may repeat a generated column that 0.2.0 published and that this release accepts.

The control declares the column's type.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import LAUNCHER, Fleet, check_equal, get_previous_launcher, run_scenario
from support.migrations import write_migration


def rebuild_after_upgrade(fleet: Fleet, is_control: bool) -> None:
    column_type = "INTEGER" if is_control else ""
    columns = f"id INTEGER PRIMARY KEY, euros INTEGER NOT NULL, cents {column_type} AS (euros * 100) STORED NOT NULL"
    fleet.launcher = get_previous_launcher("0.2.0")
    fleet.start_headquarters(f"CREATE TABLE line({columns}); INSERT INTO line VALUES (1, 5);")
    fleet.kill_server("hq")
    fleet.launcher = LAUNCHER
    fleet.start_server("hq")
    write_migration(
        fleet,
        f"""CREATE TABLE new_line({columns}, note TEXT);
        INSERT INTO new_line(id, euros) SELECT id, euros FROM line;
        DROP TABLE line;
        ALTER TABLE new_line RENAME TO line;""",
    )
    result = fleet.run_command("migrate", "hq", fleet.root / "migrations", "--yes", expected_code=None)
    check_equal(result.returncode, 0, f"migrate's exit code, with stderr={result.stderr!r}")
    check_equal(fleet.query_rows("hq", "SELECT * FROM line"), [(1, 5, 500, None)], "hq's lines")


run_scenario(rebuild_after_upgrade)
