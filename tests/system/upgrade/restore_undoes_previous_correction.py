#!/usr/bin/env python3
"""P7, P12, U1: an upgraded headquarters that is restored keeps a correction that release 0.4.0 has sent.

Headquarters is restored from a backup that precedes a late edit, while the depot that accepted the edit is down.
Trigger: the fleet ran 0.4.0 until that restore. In the control it has always run this release.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import LAUNCHER, Fleet, check_equal, get_previous_launcher, run_scenario, wait_until
from support.migrations import VERSION_QUERY
from support.restores import restore_without_log
from support.sync_processes import try_sync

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
OBSERVATION_S = 25


def restore_headquarters(fleet: Fleet, is_control: bool) -> None:
    fleet.launcher = LAUNCHER if is_control else get_previous_launcher("0.4.0")
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_depot("north")
    fleet.add_depot("south")
    fleet.add_devices("laptop")
    fleet.run_command("pin", "laptop", 1)
    credentials_file = fleet.root / "reader.credentials"
    enrollment = "--name", "reader", "--role", "device", "--depot", fleet.addresses["hq"], "--output", credentials_file
    fleet.run_command("enroll", "hq", *enrollment)
    fleet.execute_sql("laptop", "UPDATE job SET state = 'done' WHERE id = 1")
    fleet.publish_migration(MIGRATION_SQL)
    for depot in "north", "south":
        wait_until(lambda: fleet.query_rows(depot, VERSION_QUERY) == [(2,)], f"{depot} migrates")
    fleet.kill_server("south")
    fleet.run_command("backup", "hq", fleet.root / "hq.backup")
    fleet.sync_device("laptop", "north")
    wait_until(lambda: fleet.query_rows("hq", STATE_QUERY) == [("done",)], "hq corrects the late edit")
    # The reader gets the late edit in a snapshot, so it cannot relay that batch to headquarters.
    fleet.run_command("join", "reader", "--credentials", credentials_file)
    wait_until(
        lambda: try_sync(fleet, "reader") and fleet.query_rows("reader", STATE_QUERY) == [("done",)],
        "reader has the correction",
    )
    fleet.kill_server("hq")
    fleet.kill_server("north")
    fleet.launcher = LAUNCHER
    restore_without_log(fleet, "hq", fleet.root / "hq.backup")
    fleet.start_server("south")
    fleet.start_server("hq")
    deadline = time.monotonic() + OBSERVATION_S
    while time.monotonic() < deadline:
        try_sync(fleet, "reader")
        print("hq:", fleet.query_rows("hq", STATE_QUERY))
        check_equal(fleet.query_rows("reader", STATE_QUERY), [("done",)], "reader: state of job 1 after the restore")
        time.sleep(2)
    # No run can reproduce the correction after this edit, so only the return of the depot ends the wait.
    fleet.execute_sql("laptop", "UPDATE job SET state = 'new' WHERE id = 1")
    fleet.start_server("north")
    fleet.sync_device("laptop", "north")
    wait_until(lambda: fleet.query_rows("hq", STATE_QUERY) == [("new",)], "hq corrects the second late edit", 180)


run_scenario(restore_headquarters)
