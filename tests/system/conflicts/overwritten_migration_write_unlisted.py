#!/usr/bin/env python3
"""P9, CONFLICT-1: headquarters lists a migration's write that a later edit of an older version overwrites."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario, wait_until

SCHEMA = """
CREATE TABLE job(id INTEGER PRIMARY KEY, price INT); INSERT INTO job VALUES (1, 10);
CREATE TABLE tariff(id INTEGER PRIMARY KEY, price INT); INSERT INTO tariff VALUES (1, 50);
"""


def overwrite_migration_write(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA)
    fleet.add_devices("a")
    update_sql = "UPDATE job SET price = (SELECT price FROM tariff);"
    if is_control:
        fleet.execute_sql("hq", update_sql)
    else:
        fleet.publish_migration("PRAGMA syncline_corrections = OFF;" + update_sql)
    fleet.execute_sql("a", "UPDATE job SET price = 88")
    fleet.sync_all()
    wait_until(lambda: fleet.query_rows("hq", "SELECT price FROM job") == [(88,)], "hq merges price=88")
    rows = fleet.query_rows("hq", "SELECT column_name, kind FROM syncline_conflicts")
    check_equal(rows, [("price", "overwritten")], "hq: conflicts")


run_scenario(overwrite_migration_write)
