#!/usr/bin/env python3
"""P7, D7: a rebuild and a comparison finish although the keys of the differing rows exceed the heap.

Trigger: headquarters has overwritten a value in 1,200 rows with keys of 90 kB, with triggers disabled. In the control it
has overwritten 10.
"""

import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, check_true, run_scenario
from support.clocks import stop_server
from support.large_data import format_series
from support.row_history import check_rebuilt, execute_without_triggers

ROW_COUNT = 1_200


def dispute_long_keys(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(
        "CREATE TABLE page(url TEXT PRIMARY KEY, title TEXT);"
        f"{format_series(ROW_COUNT)} INSERT INTO page SELECT printf('%.*c%06d', 90000, 'k', i), 'old' FROM series"
    )
    fleet.add_depot("north")
    fleet.add_devices("laptop")
    fleet.sync_device("laptop", "north")
    for depot in "north", "hq":
        stop_server(fleet, depot)
    row_count = 10 if is_control else ROW_COUNT
    execute_without_triggers(fleet, "hq", f"UPDATE page SET title = 'new' WHERE substr(url, -6) <= '{row_count:06d}'")
    fleet.start_server("hq")
    fleet.run_command("revoke", "hq", "north")
    environment = os.environ | {"JAVA_OPTS": "-Xmx110m -Xmn12m"}
    for command, *arguments in ["sync"], ["sync"], ["status"], ["compare", "--keep", "depot"]:
        result = fleet.run_command(command, "laptop", *arguments, expected_code=None, environment=environment)
        check_true("memory" not in result.stderr.lower(), f"output of {command}: {result.stderr[-400:]}")
    check_rebuilt(fleet, "laptop")
    check_equal(result.returncode, 0, f"exit code of compare ({result.stderr[-400:]})")
    counts_sql = "SELECT count(*), sum(is_repaired) FROM syncline_differences"
    check_equal(fleet.query_rows("laptop", counts_sql), [(row_count, row_count)], "listed and resolved differences")


run_scenario(dispute_long_keys)
