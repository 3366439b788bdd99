#!/usr/bin/env python3
"""SCHEMA-8, UPGRADE-1: headquarters crashes after 0.2.0 has published a backfill, and completes it after the upgrade.

The control lets 0.2.0 apply the migration.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import LAUNCHER, Fleet, get_previous_launcher, run_scenario
from support.migrations import delay_migration_commit

SCHEMA = "CREATE TABLE job(id INTEGER PRIMARY KEY, cents INTEGER); INSERT INTO job VALUES (1, NULL), (2, NULL);"


def upgrade_after_crash(fleet: Fleet, is_control: bool) -> None:
    fleet.launcher = get_previous_launcher("0.2.0")
    fleet.start_headquarters(SCHEMA)
    fleet.add_depot("north")
    fleet.add_devices("a")
    with delay_migration_commit(fleet, "UPDATE job SET cents = (SELECT 5000);", "north") as migrate_process:
        fleet.kill_server("hq")
        if not is_control:
            migrate_process.kill()
            migrate_process.wait()
    fleet.kill_server("north")
    fleet.launcher = LAUNCHER
    fleet.start_server("north")
    fleet.start_server("hq")
    fleet.sync_all()
    fleet.sync_all()
    fleet.check_all_devices("SELECT * FROM job ORDER BY id", [(1, 5000), (2, 5000)])


run_scenario(upgrade_after_crash)
