#!/usr/bin/env python3
"""SCHEMA-14: a local table without triggers that a file fills between two data statements has the first one's rows."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, run_scenario


def copy_between_statements(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE part(id INTEGER PRIMARY KEY); CREATE TABLE feature(name TEXT PRIMARY KEY);")
    fleet.add_devices("a")
    sql = "INSERT INTO part VALUES (1); CREATE TABLE local_part AS SELECT id FROM part;"
    fleet.publish_migration(sql + ("" if is_control else "INSERT INTO feature VALUES ('copy');"))
    fleet.sync_all()
    fleet.check_all_devices("SELECT id FROM local_part", [(1,)])


run_scenario(copy_between_statements)
