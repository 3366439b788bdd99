#!/usr/bin/env python3
"""CONFLICT-1, SCHEMA-4: `column_name` of a conflict never denotes a column that the site did not write.

Trigger: one migration drops the written column, and a later one adds another column with its name.
The control renames the column instead.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.clocks import run_sync
from fleet import Fleet, check_equal, run_scenario


def add_column_after_drop(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(
        "CREATE TABLE job(id INTEGER PRIMARY KEY, note TEXT, code TEXT); INSERT INTO job VALUES (1, 'new', '100');"
    )
    fleet.add_devices("laptop")
    fleet.execute_sql("laptop", "UPDATE job SET code = '101'")
    fleet.execute_sql("hq", "UPDATE job SET code = '102'")
    run_sync(fleet, "laptop")
    fleet.publish_migration("ALTER TABLE job RENAME code TO old_code;" if is_control else "ALTER TABLE job DROP code;")
    fleet.publish_migration("ALTER TABLE job ADD code INTEGER;")
    run_sync(fleet, "laptop")
    rows = fleet.query_rows("laptop", "SELECT lost_value FROM syncline_conflicts WHERE column_name = 'code'")
    check_equal(rows, [], "conflicts under the name of the new column")


run_scenario(add_column_after_drop)
