#!/usr/bin/env python3
"""SCHEMA-5: headquarters lists a late edit that a migration missed, also if it gets the edit through `recover`.

Headquarters is restored from a backup taken after the migration, and recovers from another laptop's snapshot. The control omits both.
"""

import shutil
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_true, run_scenario
from support.large_data import is_late_edit_listed


def recover_late_edit(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(
        """CREATE TABLE job(id INTEGER PRIMARY KEY, hours INT, cents INT); INSERT INTO job VALUES (1, 1, NULL);
        CREATE TABLE rate(id INTEGER PRIMARY KEY, cents INT); INSERT INTO rate VALUES (1, 5000)"""
    )
    fleet.add_devices("a", "b")
    fleet.execute_sql("a", "UPDATE job SET hours = 3")
    fleet.publish_migration("UPDATE job SET cents = hours * (SELECT cents FROM rate);")
    fleet.sync_device("b")
    fleet.run_command("backup", "hq", fleet.root / "hq.backup")
    fleet.sync_all()
    if not is_control:
        fleet.kill_server("hq")
        shutil.rmtree(fleet.root / "hq")
        fleet.run_command("restore", "hq", fleet.root / "hq.backup")
        fleet.run_command("snapshot", "b", fleet.root / "b.snapshot")
        fleet.run_command("recover", "hq", fleet.root / "b.snapshot")
        fleet.start_server("hq")
        fleet.sync_all()
    rows = fleet.query_rows("hq", "SELECT hours, cents FROM job")
    check_true(
        rows == [(3, 15000)] or is_late_edit_listed(fleet),
        f"hq has (hours, cents) = {rows} and lists no missed_migration",
    )


run_scenario(recover_late_edit)
