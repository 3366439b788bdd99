#!/usr/bin/env python3
"""N3: a depot and a laptop of release 0.4.0 merge a pinned application's REPLACE at either feature level.

Trigger: the level is raised past them, so the INSERT omits the added column. The control stays at level 4.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import HEADQUARTERS, Fleet, get_previous_launcher, run_scenario, wait_until

SCHEMA_SQL = "CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT); INSERT INTO job VALUES (1, 'new');"
JOB_SQL = "SELECT state, priority FROM job"


def replace_in_mixed_fleet(fleet: Fleet, is_control: bool) -> None:
    current_launcher = fleet.launcher
    previous_launcher = fleet.launcher = get_previous_launcher("0.4.0")
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_depot("north")
    fleet.add_devices("pinned", "outdated")
    fleet.run_command("pin", "pinned", 1)
    fleet.publish_migration("PRAGMA syncline_compatible_from = 1; ALTER TABLE job ADD priority INTEGER;")
    fleet.execute_sql(HEADQUARTERS, "UPDATE job SET priority = 5")
    wait_until(lambda: fleet.get_status("north")["schema_version"] == 2, "site=north applies version 2")
    fleet.kill_server(HEADQUARTERS)
    fleet.launcher = current_launcher
    fleet.start_server(HEADQUARTERS)
    if not is_control:
        fleet.run_command("raise-level", HEADQUARTERS, "--past", "north,pinned,outdated")

    def has_received_priority() -> bool:
        fleet.sync_device("pinned")
        return fleet.query_rows("pinned", JOB_SQL) == [("new", 5)]

    wait_until(has_received_priority, "site=pinned receives priority=5")
    fleet.execute_sql("pinned", "INSERT OR REPLACE INTO job(id, state) VALUES (1, 'done')")
    fleet.sync_device("pinned")
    wait_until(lambda: fleet.query_rows("north", JOB_SQL) == [("done", 5)], "site=north merges the REPLACE")
    fleet.launcher = previous_launcher
    fleet.run_command("sync", "outdated", "--depot", fleet.addresses["north"], expected_code=None)
    fleet.check_all_devices(JOB_SQL, [("done", 5)])


run_scenario(replace_in_mixed_fleet)
