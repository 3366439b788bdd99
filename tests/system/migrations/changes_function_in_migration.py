#!/usr/bin/env python3
"""SCHEMA-5, SCHEMA-8: changes() in a migration returns the row count of the previous statement.

The audit table has an assigned key. In the control its only key is 1.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, run_scenario
from support.large_data import format_series, try_publish_migration


def record_changed_row_count(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(
        f"""CREATE TABLE job(id INTEGER PRIMARY KEY); {format_series(7)} INSERT INTO job SELECT i FROM series;
        CREATE TABLE audit(id INTEGER PRIMARY KEY, action TEXT, row_count INT)"""
    )
    fleet.add_devices("a")
    fleet.execute_sql("a", f"INSERT INTO audit VALUES ({1 if is_control else 'NULL'}, 'login', 0)")
    fleet.sync_all()
    if try_publish_migration(
        fleet, "DELETE FROM job WHERE id <= 5; INSERT INTO audit(action, row_count) VALUES ('purge', changes());"
    ):
        fleet.sync_all()
        fleet.check_all_devices("SELECT row_count FROM audit WHERE action = 'purge'", [(5,)])


run_scenario(record_changed_row_count)
