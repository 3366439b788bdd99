#!/usr/bin/env python3
"""SCHEMA-5, OPS-7: headquarters replaces its corrupt data.db. It must still list the edits that missed a migration."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, HEADQUARTERS, check_equal, run_scenario, wait_until
from support.recovery import JOB_SQL, corrupt_table, stop_server

TOTAL_SQL = "CREATE TABLE total(id INTEGER PRIMARY KEY, amount INTEGER); INSERT INTO total VALUES (1, 0);"


def replace_file_of_headquarters(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SQL + TOTAL_SQL)
    fleet.add_depot("north")
    fleet.add_devices("a")
    fleet.execute_sql("a", "UPDATE job SET price = 11 WHERE id = 1")
    fleet.publish_migration(
        "PRAGMA syncline_corrections = OFF; UPDATE total SET amount = (SELECT sum(price) FROM job);"
    )
    fleet.sync_all()
    wait_until(lambda: fleet.get_status(HEADQUARTERS)["dropped_value_count"] == 1, "the late edit is listed")
    wait_until(lambda: (11,) in fleet.query_rows("north", "SELECT price FROM job"), "north has the late edit")
    stop_server(fleet, HEADQUARTERS)
    if not is_control:
        corrupt_table(fleet, HEADQUARTERS, "total")
    for _ in range(2):
        fleet.run_command("sync", HEADQUARTERS, expected_code=None)
    check_equal(fleet.get_status(HEADQUARTERS)["dropped_value_count"], 1, "listed edits at headquarters")


run_scenario(replace_file_of_headquarters)
