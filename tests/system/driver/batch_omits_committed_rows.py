#!/usr/bin/env python3
"""A2: a failed auto-commit batch must report the entries that it has committed, or a retry stores them twice.

The third of three inserts fails with an error other than a constraint's. Trigger: the connection has created a TEMP table.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from batch_reports_rolled_back_rows import run_batch
from fleet import Fleet, check_equal, run_scenario


def compare_count_with_rows(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE payment(id TEXT PRIMARY KEY, amount INTEGER);")
    fleet.add_devices("a")
    first_sql = "SELECT 1" if is_control else "CREATE TEMP TABLE selection(id)"
    reported_count = run_batch(fleet, "a", "INSERT INTO payment VALUES (?, abs(?))", -(2**63), first_sql)
    check_equal(
        fleet.query_rows("a", "SELECT count(*) FROM payment"), [(reported_count,)], "rows, by the update counts"
    )


run_scenario(compare_count_with_rows)
