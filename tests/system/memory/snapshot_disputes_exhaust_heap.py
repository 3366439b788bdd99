#!/usr/bin/env python3
"""P1, P7: a rebuild finishes, and holds each value that the snapshot contradicts.

Trigger: headquarters has overwritten values with triggers disabled, and these together exceed the laptop's heap. The
control has short values.
"""

import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.row_history import check_rebuilt, execute_without_triggers
from fleet import Fleet, check_equal, check_true, run_scenario
from support.clocks import stop_server

SIZES_BY_TABLE = {"note": (4_000, 15_000), "photo": (32, 2_000_000)}


def load_disputed_values(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(
        "".join(
            f"CREATE TABLE {table}(id INTEGER PRIMARY KEY, front BLOB, back BLOB);"
            f"INSERT INTO {table} SELECT value, 'intact', 'intact' FROM json_each('{list(range(row_count))}');"
            for table, (row_count, _) in SIZES_BY_TABLE.items()
        )
    )
    fleet.add_depot("north")
    fleet.add_devices("laptop")
    fleet.sync_all("north")
    for depot in "north", "hq":
        stop_server(fleet, depot)
    for table, (_, byte_count) in SIZES_BY_TABLE.items():
        value_sql = f"zeroblob({10 if is_control else byte_count})"
        execute_without_triggers(fleet, "hq", f"UPDATE {table} SET front = {value_sql}, back = {value_sql}")
    fleet.start_server("hq")
    fleet.run_command("revoke", "hq", "north")
    environment = os.environ | {"JAVA_OPTS": "-Xmx120m -Xmn12m"}
    for _ in range(2):
        result = fleet.run_command("sync", "laptop", expected_code=None, environment=environment)
        check_true("memory" not in result.stderr.lower(), f"output of sync: {result.stderr}")
    check_rebuilt(fleet, "laptop")
    check_equal(
        fleet.query_rows("laptop", "SELECT count(*) FROM syncline_differences WHERE site_row LIKE '%intact%intact%'"),
        [(sum(row_count for row_count, _ in SIZES_BY_TABLE.values()),)],
        "listed rows",
    )


run_scenario(load_disputed_values)
