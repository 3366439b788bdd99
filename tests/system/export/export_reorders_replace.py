#!/usr/bin/env python3
"""OPS-12: the script of 'export' must run on a site that has the rows that its author started from.

Trigger: one unsealed INSERT OR REPLACE matches the key of one row and the UNIQUE value of another.
The control uses a new key.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, HEADQUARTERS, check_equal, run_scenario
from support.recovery import run_sql_file


def replay_exported_replace(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(
        "CREATE TABLE meter(id INTEGER PRIMARY KEY, slot TEXT UNIQUE); INSERT INTO meter VALUES (1, 'A'), (2, 'B');"
    )
    fleet.add_devices("old", "new")
    fleet.execute_sql("old", f"INSERT OR REPLACE INTO meter VALUES ({3 if is_control else 1}, 'B')")
    fleet.run_command("revoke", HEADQUARTERS, "old")
    fleet.run_command("export", "old", fleet.root / "unsent.sql")
    check_equal(run_sql_file(fleet, "new", fleet.root / "unsent.sql").stderr, "", "errors of the script")
    query = "SELECT * FROM meter ORDER BY id"
    check_equal(fleet.query_rows("new", query), fleet.query_rows("old", query), "rows of meter")


run_scenario(replay_exported_replace)
