#!/usr/bin/env python3
"""P12, R2: a late edit whose values all show is not listed as `missed_migration`.

Version 2 rebuilds `job` and keeps the old table as a backup. A laptop on version 1 updates one job and inserts another.
Trigger: version 3 drops the backup. In the control it creates an index.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario
from support.migrations import list_dropped_values, query_plain_sqlite, wait_for_corrections, write_migration

SCHEMA_SQL = "CREATE TABLE job(id INTEGER PRIMARY KEY, title TEXT, state TEXT); INSERT INTO job VALUES (1, 'a', 'new');"
EDIT_SQL = "UPDATE job SET state = 'done' WHERE id = 1; INSERT INTO job VALUES (2, 'b', 'new');"
VERSION_2_SQL = """
ALTER TABLE job RENAME TO job_old;
CREATE TABLE job(id INTEGER PRIMARY KEY, title TEXT, state TEXT, priority INTEGER);
INSERT INTO job SELECT id, title, state, 3 FROM job_old;
"""
QUERY = "SELECT * FROM job"


def drop_backup_table(fleet: Fleet, is_control: bool) -> None:
    version_3_sql = "CREATE INDEX job_state ON job(state);" if is_control else "DROP TABLE job_old;"
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("ana")
    write_migration(fleet, VERSION_2_SQL)
    fleet.publish_migration(version_3_sql)
    fleet.execute_sql("ana", EDIT_SQL)
    fleet.sync_device("ana")
    wait_for_corrections(fleet, "ana")
    fleet.sync_all()

    fleet.check_all_devices(QUERY, query_plain_sqlite([SCHEMA_SQL, EDIT_SQL, VERSION_2_SQL, version_3_sql], QUERY))
    entries = [(entry["reason"], entry["table"], entry["values"]) for entry in list_dropped_values(fleet, "ana")]
    check_equal(entries, [], "the listed edits of site=ana")


run_scenario(drop_backup_table)
