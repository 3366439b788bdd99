#!/usr/bin/env python3
"""N3: at feature level 4, a depot of release 0.4.0 accepts an upgraded, pinned laptop's edit of a row with an added column.

Trigger: the edit is a REPLACE, which may omit that column only at level 5. The control's edit is an UPDATE.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, get_previous_launcher, run_scenario

SCHEMA_SQL = "CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT); INSERT INTO job VALUES (1, 'new');"


def replace_in_mixed_fleet(fleet: Fleet, is_control: bool) -> None:
    current_launcher = fleet.launcher
    previous_launcher = fleet.launcher = get_previous_launcher("0.4.0")
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("outdated", "pinned")
    fleet.run_command("pin", "pinned", 1)
    fleet.publish_migration("PRAGMA syncline_compatible_from = 1; ALTER TABLE job ADD priority INTEGER;")
    fleet.sync_device("outdated")
    fleet.execute_sql("outdated", "UPDATE job SET priority = 5")
    fleet.sync_device("outdated")
    fleet.launcher = current_launcher
    fleet.sync_device("pinned")
    sql = "UPDATE job SET state = 'done'" if is_control else "REPLACE INTO job(id, state) VALUES (1, 'done')"
    fleet.execute_sql("pinned", sql)
    fleet.sync_device("pinned")
    fleet.launcher = previous_launcher
    fleet.sync_device("outdated")
    fleet.check_all_devices("SELECT state, priority FROM job", [("done", 5)])


run_scenario(replace_in_mixed_fleet)
