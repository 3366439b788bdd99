#!/usr/bin/env python3
"""L4, P12, U1: corrections yield to writes on the new schema that headquarters' row clocks lost under 0.4.0.

Ben has migrated. He deletes the line of job 2, and adds a note to job 3. Ana, on the old version, later deletes that
line too, and cancels job 3 with REPLACE. She syncs first. Trigger: headquarters is upgraded only after it has merged
both. In the control it is upgraded before that.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.clocks import stop_server
from support.migrations import wait_for_corrections
from fleet import HEADQUARTERS, LAUNCHER, Fleet, check_equal, get_previous_launcher, run_scenario

SCHEMA_SQL = """
CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT);
CREATE TABLE line(job_id INTEGER PRIMARY KEY, price INTEGER);
INSERT INTO job VALUES (2, 'open'), (3, 'open');
INSERT INTO line VALUES (2, 70);
"""
MIGRATION_SQL = """
INSERT INTO line SELECT id, 50 FROM job WHERE id = 2 AND id NOT IN (SELECT job_id FROM line);
ALTER TABLE job ADD note TEXT;
DELETE FROM job WHERE state = 'cancelled';
"""
QUERY = "SELECT id, note, price FROM job LEFT JOIN line ON job_id = id ORDER BY 1"
EXPECTED_ROWS = [(2, None, None), (3, "replaced the pump", None)]
REVIEW_TIMEOUT_S = 40


def upgrade_fleet(fleet: Fleet, deletes_log: bool) -> None:
    stop_server(fleet, HEADQUARTERS)
    for path in (fleet.root / HEADQUARTERS).glob("log.db*") if deletes_log else []:
        path.unlink()
    fleet.launcher = LAUNCHER
    fleet.start_server(HEADQUARTERS)


def mask_writes(fleet: Fleet, is_control: bool, deletes_log: bool = False) -> None:
    fleet.launcher = get_previous_launcher("0.4.0")
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("ana", "ben")
    fleet.publish_migration(MIGRATION_SQL)
    fleet.sync_device("ben")
    if is_control:
        upgrade_fleet(fleet, False)
    fleet.execute_sql("ben", "DELETE FROM line; UPDATE job SET note = 'replaced the pump' WHERE id = 3")
    fleet.execute_sql("ana", "DELETE FROM line; REPLACE INTO job VALUES (3, 'cancelled')")
    for site in "ana", "ben":
        fleet.sync_device(site)
        wait_for_corrections(fleet, site)
    if not is_control:
        upgrade_fleet(fleet, deletes_log)
    deadline = time.monotonic() + REVIEW_TIMEOUT_S
    while fleet.query_rows(HEADQUARTERS, QUERY) != EXPECTED_ROWS and time.monotonic() < deadline:
        time.sleep(0.5)
    check_equal(fleet.query_rows(HEADQUARTERS, QUERY), EXPECTED_ROWS, "the jobs at headquarters")


if __name__ == "__main__":
    run_scenario(mask_writes)
