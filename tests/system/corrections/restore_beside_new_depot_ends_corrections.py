#!/usr/bin/env python3
"""L3, P12: corrections continue after a restore of headquarters, and an edit whose correction shows is not listed.

The depot `south` has joined after a late edit and its correction, which the backup lacks. Trigger: `north`, whose log has
them, is down while the restored headquarters catches up from `south`. In the control `south` is the one that is down.
"""

import json
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, check_open_promise, run_scenario, wait_until
from support.migrations import wait_for_corrections
from support.row_history import create_backup, restore_backup
from support.sync_processes import stop_server, try_sync

SCHEMA_SQL = """
CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT, note TEXT);
INSERT INTO job VALUES (1, 'new', NULL);
"""
MIGRATION_SQL = """
CREATE TABLE state(id INTEGER PRIMARY KEY, code TEXT UNIQUE);
INSERT INTO state(code) SELECT DISTINCT state FROM job;
ALTER TABLE job ADD state_id INTEGER REFERENCES state;
UPDATE job SET state_id = (SELECT id FROM state WHERE code = job.state);
ALTER TABLE job DROP state;
"""
STATE_QUERY = "SELECT job.id, code FROM job LEFT JOIN state ON state.id = state_id ORDER BY job.id"
EXPECTED_ROWS = [(1, "new"), (2, "done"), (3, "paid")]


def restore_beside_new_depot(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_depot("north")
    fleet.add_devices("first", "second")
    fleet.execute_sql("first", "INSERT INTO job VALUES (2, 'done', 'a')")
    fleet.execute_sql("second", "INSERT INTO job VALUES (3, 'paid', 'b')")
    fleet.publish_migration(MIGRATION_SQL)
    create_backup(fleet, "hq")
    fleet.sync_device("first")
    for depot in "hq", "north":
        wait_until(lambda: fleet.query_rows(depot, STATE_QUERY) == EXPECTED_ROWS[:2], f"{depot} has the correction")
    fleet.add_depot("south")
    fleet.sync_device("first", "south")

    absent_depot = "south" if is_control else "north"
    stop_server(fleet, absent_depot)
    restore_backup(fleet, "hq")
    fleet.start_server("hq")
    wait_until(lambda: fleet.query_rows("hq", STATE_QUERY) == EXPECTED_ROWS[:2], "hq catches up")
    fleet.start_server(absent_depot)
    fleet.sync_device("first", absent_depot)
    try_sync(fleet, "second")
    wait_for_corrections(fleet, "second")
    entries = json.loads(fleet.run_command("review", "hq", "--json").stdout)["entries"]
    rows, authors = fleet.query_rows("hq", STATE_QUERY), sorted({entry["author"] for entry in entries})
    check_equal(authors, [] if rows == EXPECTED_ROWS else ["second"], f"the authors that hq lists beside {rows=}")
    check_open_promise(rows == EXPECTED_ROWS, f"hq has {rows=} instead of {EXPECTED_ROWS}")


run_scenario(restore_beside_new_depot)
