#!/usr/bin/env python3
"""B3, P3, P7: a laptop migrates once headquarters has corrected its late edit, also after it has loaded a snapshot.

A pinned laptop holds an edit of version 2, and the correction and the confirmation that follow it. It edits again, is
unpinned, and loads a snapshot because the log is gone. It then makes a late edit for version 3. Trigger: headquarters
has sealed over 64 batches before the snapshot, which then no longer proves that the held envelope and notice are
applied. In the control it has sealed 3.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario, wait_until
from support.migrations import VERSION_QUERY, wait_for_corrections
from support.sync_processes import stop_server, try_sync

SCHEMA_SQL = """
CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT);
CREATE TABLE part(id INTEGER PRIMARY KEY, name TEXT);
INSERT INTO job VALUES (1, 'new');
"""
VERSION_2_SQL = """
CREATE TABLE state(code TEXT PRIMARY KEY);
INSERT INTO state SELECT DISTINCT state FROM job;
ALTER TABLE part ADD price INTEGER;
"""
VERSION_3_SQL = """
CREATE TABLE state_count(code TEXT PRIMARY KEY, job_count INTEGER);
INSERT INTO state_count SELECT state, count(*) FROM job GROUP BY state;
"""
PENDING_COUNT_QUERY = "SELECT pending_edit_count FROM syncline_status"


def insert_part(fleet: Fleet) -> None:
    fleet.execute_sql("hq", "INSERT INTO part(name, price) VALUES ('valve', 5)")
    wait_until(lambda: fleet.query_rows("hq", PENDING_COUNT_QUERY) == [(0,)], "headquarters seals its edit")


def sync_around_correction(fleet: Fleet) -> None:
    try_sync(fleet, "laptop")
    wait_for_corrections(fleet, "laptop")
    try_sync(fleet, "laptop")


def migrate_after_snapshot(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("laptop")
    fleet.run_command("pin", "laptop", 1)
    fleet.publish_migration(VERSION_2_SQL)
    insert_part(fleet)
    fleet.execute_sql("laptop", "UPDATE job SET state = 'open'")
    sync_around_correction(fleet)

    fleet.execute_sql("laptop", "UPDATE job SET state = 'started'")
    for _ in range(3 if is_control else 70):
        insert_part(fleet)
    stop_server(fleet, "hq")
    for path in (fleet.root / "hq").glob("log.db*"):
        path.unlink()
    fleet.start_server("hq")
    fleet.run_command("unpin", "laptop")
    sync_around_correction(fleet)
    check_equal(fleet.query_rows("laptop", VERSION_QUERY), [(2,)], "the version of site=laptop after its snapshot")

    fleet.execute_sql("laptop", "UPDATE job SET state = 'done'")
    fleet.publish_migration(VERSION_3_SQL)
    sync_around_correction(fleet)
    check_equal(fleet.query_rows("laptop", VERSION_QUERY), [(3,)], "the version of site=laptop after its correction")


run_scenario(migrate_after_snapshot)
