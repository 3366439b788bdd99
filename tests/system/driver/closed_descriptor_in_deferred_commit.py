#!/usr/bin/env python3
"""P1: like closed_descriptor_in_commit.py, in a deferred transaction of a connection that has a TEMP table."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from driver.closed_descriptor_in_commit import insert_during_commit
from fleet import Fleet, check_open_promise, check_true, run_scenario


def commit_deferred_transaction(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE job(id INTEGER PRIMARY KEY)")
    fleet.add_devices("a")
    begin_sql = "BEGIN DEFERRED" if is_control else "CREATE TEMP TABLE draft(body); BEGIN DEFERRED"
    rows, error_text = insert_during_commit(fleet, "a", f"jdbc:syncline:{fleet.root}/a", begin_sql)
    if (2,) not in rows:
        check_true("may or may not be stored" in error_text, f"the driver fails: {error_text}")
        warnings = fleet.get_status("a")["warnings"]
        check_true(any("can be lost" in warning for warning in warnings), f"status warns: {warnings}")
    check_open_promise((2,) in rows, "the other process's commit is lost")


run_scenario(commit_deferred_transaction)
