#!/usr/bin/env python3
"""MERGE-7: a replica of 0.3.0 with merged duplicates opens whole, and then enforces UNIQUE with SQLite's index.

The control creates the fleet with this release.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import LAUNCHER, Fleet, check_equal, get_previous_launcher, run_scenario
from support.sync_processes import stop_server


def upgrade_replica(fleet: Fleet, is_control: bool) -> None:
    if not is_control:
        fleet.launcher = get_previous_launcher("0.3.0")
    fleet.start_headquarters("CREATE TABLE meter(code TEXT PRIMARY KEY, serial TEXT UNIQUE, note TEXT)")
    fleet.add_devices("a", "b")
    for name in ("a", "b"):
        fleet.execute_sql(name, f"INSERT INTO meter VALUES ('{name}', 'S', NULL)")
        fleet.sync_device(name)
    stop_server(fleet, "hq")
    fleet.launcher = LAUNCHER
    fleet.start_server("hq")
    fleet.run_command("status", "b")
    fleet.execute_sql("b", "INSERT INTO meter VALUES ('c', 'S', NULL) ON CONFLICT DO UPDATE SET note = 'upserted'")
    fleet.sync_device("b")
    fleet.sync_device("a")
    for name in ("a", "b"):
        rows = fleet.query_rows(name, "SELECT code, note FROM meter ORDER BY code")
        check_equal(rows, [("a", "upserted"), ("b", None)], f"rows of {name}")
        check_equal(fleet.query_rows(name, "PRAGMA integrity_check"), [("ok",)], f"integrity_check of {name}")


run_scenario(upgrade_replica)
