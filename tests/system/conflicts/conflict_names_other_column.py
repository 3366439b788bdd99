#!/usr/bin/env python3
"""CONFLICT-1, SCHEMA-4: `column_name` of a conflict never denotes a column that the site did not write.

Trigger: one migration transforms the written column, and a later one gives its name to another column.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.clocks import run_sync
from fleet import Fleet, check_equal, run_scenario


def swap_after_transform(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(
        "CREATE TABLE job(id INTEGER PRIMARY KEY, phone TEXT, mobile TEXT); INSERT INTO job VALUES (1, '100', '200');"
    )
    fleet.add_devices("laptop")
    fleet.execute_sql("laptop", "UPDATE job SET phone = '101', mobile = '201'")
    fleet.execute_sql("hq", "UPDATE job SET phone = '102', mobile = '202'")
    run_sync(fleet, "laptop")
    if not is_control:
        fleet.publish_migration("UPDATE job SET phone = trim(phone);")
    fleet.publish_migration("ALTER TABLE job RENAME phone TO landline; ALTER TABLE job RENAME mobile TO phone;")
    run_sync(fleet, "laptop")
    check_equal(
        fleet.query_rows("laptop", "SELECT column_name, lost_value FROM syncline_conflicts ORDER BY 2"),
        [("landline", "101"), ("phone", "201")],
        "laptop's conflicts",
    )


run_scenario(swap_after_transform)
