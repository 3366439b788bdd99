#!/usr/bin/env python3
"""`repair` does not revert another site's edits, or exits with 1 if it is in doubt (X6, B1, P9).

Trigger: an operator rebuilds a table on a serving depot in autocommit mode, and `serve` merges Ben's transaction
between the copy and the DROP TABLE. In the control it merges that transaction before the copy.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario, wait_until
from support.recovery import run_repair

COLUMNS_SQL = "(id INTEGER PRIMARY KEY, price INTEGER)"
QUERY = "SELECT * FROM job"
EXPECTED_ROWS = [(1, 99), (3, 30)]


def merge_transaction(fleet: Fleet) -> None:
    fleet.execute_sql("ben", "BEGIN; UPDATE job SET price = 99 WHERE id = 1; DELETE FROM job WHERE id = 2; COMMIT")
    fleet.sync_device("ben", "north")
    wait_until(lambda: all(fleet.query_rows(site, QUERY) == EXPECTED_ROWS for site in fleet.servers), "depots merge")


def rebuild_table_on_depot(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(f"CREATE TABLE job{COLUMNS_SQL}; INSERT INTO job VALUES (1, 10), (2, 20), (3, 30);")
    fleet.add_depot("north")
    fleet.add_devices("ben")
    if is_control:
        merge_transaction(fleet)
    fleet.execute_sql("north", f"CREATE TABLE new_job{COLUMNS_SQL}; INSERT INTO new_job SELECT * FROM job")
    if not is_control:
        merge_transaction(fleet)
    fleet.execute_sql("north", "PRAGMA legacy_alter_table = ON; DROP TABLE job; ALTER TABLE new_job RENAME TO job")

    repair_result = run_repair(fleet, "north", "the table can have been copied before")
    wait_until(lambda: fleet.get_status("north")["pending_edit_count"] == 0, "north sends its edits")
    fleet.sync_all("north")

    details = {"repair": repair_result.stdout, "conflict_count": fleet.get_status("ben")["conflict_count"]}
    if repair_result.returncode == 0:
        check_equal(fleet.query_rows("ben", QUERY), EXPECTED_ROWS, f"the jobs at site=ben, {details}")


run_scenario(rebuild_table_on_depot)
