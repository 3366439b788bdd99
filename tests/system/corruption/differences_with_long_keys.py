#!/usr/bin/env python3
"""D7: a rebuild lists, and `compare --keep depot` resolves, differing rows whose keys fill more than one page of 8 MiB.

Trigger: headquarters has overwritten a value in 120 rows with keys of 90 kB, with triggers disabled. In the control it has
overwritten 10.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario
from support.clocks import stop_server
from support.large_data import format_series
from support.row_history import check_rebuilt, execute_without_triggers

ROW_COUNT = 120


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
    fleet.run_command("sync", "laptop", expected_code=None)
    check_rebuilt(fleet, "laptop")
    result = fleet.run_command("compare", "laptop", "--keep", "depot", expected_code=None)
    check_equal(result.returncode, 0, f"exit code of compare ({result.stderr[-400:]})")
    check_equal(fleet.query_rows("laptop", "SELECT count(*) FROM page WHERE title = 'new'"), [(row_count,)], "new rows")
    counts_sql = "SELECT count(*), sum(is_repaired) FROM syncline_differences"
    check_equal(fleet.query_rows("laptop", counts_sql), [(row_count, row_count)], "listed and resolved differences")


run_scenario(dispute_long_keys)
