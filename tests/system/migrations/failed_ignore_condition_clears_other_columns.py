#!/usr/bin/env python3
"""SCHEMA-6: an assignment that fails on a late row leaves the statement's other assignments intact.

Trigger: the failing assignment's column is NOT NULL ON CONFLICT IGNORE. In the control it is only NOT NULL.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, run_scenario

SCHEMA_SQL = "CREATE TABLE job(id INTEGER PRIMARY KEY, due TEXT NOT NULL {}, details TEXT, price INT)"


def transform_malformed_row(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL.format("" if is_control else "ON CONFLICT IGNORE"))
    fleet.add_devices("laptop")
    fleet.execute_sql("laptop", "INSERT INTO job VALUES (1, 'soon', 'not JSON', 3)")
    fleet.publish_migration("UPDATE job SET due = json_extract(details, '$.due'), price = price * 100;")
    fleet.sync_all()
    fleet.check_all_devices("SELECT price FROM job", [(300,)])


run_scenario(transform_malformed_row)
