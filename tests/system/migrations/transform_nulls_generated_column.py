#!/usr/bin/env python3
"""SCHEMA-9: a laptop migrates although a transform makes a NOT NULL generated column of its late row NULL.

In the control the late row has a value in the copied column.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario

SCHEMA_SQL = "CREATE TABLE job(id INTEGER PRIMARY KEY, due TEXT, planned TEXT, year AS (substr(due, 1, 4)) NOT NULL)"


def transform_late_row(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("laptop")
    planned_sql = "'2027-01-01'" if is_control else "NULL"
    fleet.execute_sql("laptop", f"INSERT INTO job VALUES (1, '2026-03-01', {planned_sql})")
    fleet.publish_migration("UPDATE job SET due = planned;")
    result = fleet.run_command("sync", "laptop", expected_code=None)
    check_equal(fleet.get_status("laptop")["schema_version"], 2, f"schema_version after sync ({result.stderr})")


run_scenario(transform_late_row)
