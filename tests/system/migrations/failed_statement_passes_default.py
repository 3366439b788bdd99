#!/usr/bin/env python3
"""SCHEMA-6: after a statement fails on a late value, the file's later statements read the column's default."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, run_scenario


def read_failed_result(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE job(id INTEGER PRIMARY KEY, doc TEXT, city TEXT DEFAULT 'none', label TEXT)")
    fleet.add_devices("a")
    document = '{"city":"none"}' if is_control else "{"
    fleet.execute_sql("a", f"INSERT INTO job(id, doc) VALUES (1, '{document}')")
    fleet.publish_migration("UPDATE job SET city = doc ->> 'city'; UPDATE job SET label = upper(city);")
    fleet.sync_all()
    fleet.check_all_devices("SELECT city, label FROM job", [("none", "NONE")])


run_scenario(read_failed_result)
