#!/usr/bin/env python3
"""SCHEMA-2, SCHEMA-7, upgrading.md: a migration applies atomically, and an old laptop "pulls nothing".

Release 0.2.0 publishes a key change while a laptop is offline. Trigger: the depot is upgraded before the laptop, as
documented. It sends the laptop the migration, which replaces the table, but refuses to send the table's rows. So the
table is empty, however often the laptop syncs, until the laptop is upgraded.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import LAUNCHER, Fleet, check_equal, get_previous_launcher, run_scenario


def sync_old_laptop(fleet: Fleet, is_control: bool) -> None:
    previous_launcher = fleet.launcher = get_previous_launcher("0.2.0")
    fleet.start_headquarters(
        "CREATE TABLE job(id INTEGER PRIMARY KEY, code TEXT NOT NULL); INSERT INTO job VALUES (1, 'A'), (2, 'B');"
    )
    fleet.add_devices("laptop")
    fleet.publish_migration(
        "CREATE TABLE new_job(code TEXT PRIMARY KEY); INSERT INTO new_job SELECT code FROM job;"
        "DROP TABLE job; ALTER TABLE new_job RENAME TO job;"
    )
    fleet.kill_server("hq")
    if not is_control:
        fleet.launcher = LAUNCHER  # The trigger.
    fleet.start_server("hq")
    fleet.launcher = previous_launcher
    for _ in range(3):
        fleet.run_command("sync", "laptop", expected_code=None)
    check_equal(fleet.query_rows("laptop", "SELECT code FROM job ORDER BY 1"), [("A",), ("B",)], "laptop's jobs")


run_scenario(sync_old_laptop)
