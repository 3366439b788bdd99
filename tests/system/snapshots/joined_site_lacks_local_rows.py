#!/usr/bin/env python3
"""SCHEMA-14: a site that joins later must get the rows that a migration inserts into an --unreplicated table."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, run_scenario
from support.migrations import write_migration

MIGRATION = """
CREATE TABLE device_setting(name TEXT PRIMARY KEY, value TEXT);
INSERT INTO device_setting VALUES ('units', 'metric');
"""


def join_after_local_insert(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE job(id INTEGER PRIMARY KEY);")
    if is_control:
        fleet.add_devices("a")
    write_migration(fleet, MIGRATION)
    fleet.run_command("migrate", "hq", fleet.root / "migrations", "--yes", "--unreplicated", "device_setting")
    if not is_control:
        fleet.add_devices("a")
    fleet.sync_all()
    fleet.check_all_devices("SELECT * FROM device_setting", [("units", "metric")])


run_scenario(join_after_local_insert)
