#!/usr/bin/env python3
"""P7: a rebuild finishes although the snapshot contradicts many short values.

Trigger: headquarters has overwritten 50 columns of 3,000 rows with triggers disabled. No value reaches the size that
spills to a file, and together they exceed the laptop's heap. In the control it has overwritten 10 rows.
"""

import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.row_history import check_rebuilt, execute_without_triggers
from fleet import Fleet, check_true, run_scenario
from support.clocks import stop_server

COLUMN_NAMES = [f"answer_{index}" for index in range(50)]
ROW_COUNT = 3_000
COLUMNS_SQL = ", ".join(f"{name} DEFAULT '{'x' * 250}'" for name in COLUMN_NAMES)


def load_short_disputed_values(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(
        f"CREATE TABLE form(id INTEGER PRIMARY KEY, {COLUMNS_SQL});"
        f"INSERT INTO form(id) SELECT value FROM json_each('{list(range(ROW_COUNT))}');"
    )
    fleet.add_depot("north")
    fleet.add_devices("laptop")
    fleet.sync_all("north")
    for depot in "north", "hq":
        stop_server(fleet, depot)
    assignments = ", ".join(f"{name} = zeroblob(250)" for name in COLUMN_NAMES)
    execute_without_triggers(fleet, "hq", f"UPDATE form SET {assignments} WHERE id < {10 if is_control else ROW_COUNT}")
    fleet.start_server("hq")
    fleet.run_command("revoke", "hq", "north")
    environment = os.environ | {"JAVA_OPTS": "-Xmx100m -Xmn12m"}
    for _ in range(2):
        result = fleet.run_command("sync", "laptop", expected_code=None, environment=environment)
        check_true("memory" not in result.stderr.lower(), f"output of sync: {result.stderr}")
    check_rebuilt(fleet, "laptop")


run_scenario(load_short_disputed_values)
