#!/usr/bin/env python3
"""B4, P4: an upgraded laptop keeps showing its late edit when it migrates after `raise-level --past`.

The laptop is pinned to the corrected version 2, and headquarters has edited on version 3 before its correction.
Trigger: the laptop pulls the correction through a 0.3.0 depot, before it learns of level 5.
In the control it syncs with headquarters.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import LAUNCHER, Fleet, check_equal, get_previous_launcher, run_scenario, wait_until
from support.migrations import VERSION_QUERY
from support.sync_processes import stop_server, try_sync

SCHEMA_SQL = """
CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT);
INSERT INTO job VALUES (1, 'new'), (2, 'done');
"""
MIGRATION_SQL = """
CREATE TABLE state(id INTEGER PRIMARY KEY, code TEXT UNIQUE);
INSERT INTO state(code) SELECT DISTINCT state FROM job;
ALTER TABLE job ADD state_id INTEGER REFERENCES state;
UPDATE job SET state_id = (SELECT id FROM state WHERE code = job.state);
ALTER TABLE job DROP state;
"""
STATE_QUERY = "SELECT code FROM job LEFT JOIN state ON state.id = state_id WHERE job.id = 1"


def upgrade_server(fleet: Fleet, site: str) -> None:
    stop_server(fleet, site)
    fleet.launcher = LAUNCHER
    fleet.start_server(site)


def pull_through_old_depot(fleet: Fleet, is_control: bool) -> None:
    fleet.launcher = get_previous_launcher("0.3.0")
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_depot("north")
    fleet.add_depot("south")
    fleet.add_devices("laptop")
    upgrade_server(fleet, "hq")
    upgrade_server(fleet, "north")
    fleet.run_command("pin", "laptop", 2)
    fleet.sync_device("laptop", "south")
    wait_until(
        lambda: fleet.run_command("raise-level", "hq", "--past", "south", expected_code=None).returncode == 0,
        "raise-level succeeds",
    )
    fleet.publish_migration(MIGRATION_SQL)
    fleet.publish_migration("ALTER TABLE job ADD note TEXT;")
    fleet.execute_sql("hq", "UPDATE job SET note = 'version 3' WHERE id = 2")
    fleet.execute_sql("laptop", "UPDATE job SET state = 'late' WHERE id = 1")
    depot = "hq" if is_control else "south"
    try_sync(fleet, "laptop", depot)
    wait_until(lambda: fleet.query_rows("north", "SELECT count(*) FROM state") == [(3,)], "north has the correction")
    try_sync(fleet, "laptop", depot)
    wait_until(
        lambda: try_sync(fleet, "laptop").returncode == 0 and fleet.query_rows("laptop", VERSION_QUERY) == [(2,)],
        "laptop migrates",
    )
    try_sync(fleet, "laptop")
    check_equal(fleet.query_rows("laptop", STATE_QUERY), [("late",)], "laptop: state of job 1")


run_scenario(pull_through_old_depot)
