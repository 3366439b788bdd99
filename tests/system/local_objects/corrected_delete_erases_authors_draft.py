#!/usr/bin/env python3
"""O2, P12: a local DELETE trigger does not fire for a row that a migration and its correction leave in place.

A local trigger deletes the drafts of a deleted job, as the manual advises. Ana reopens a cancelled job offline and saves
a draft for it. Version 2 deletes the cancelled jobs, and her laptop applies it in one commit with the correction that
keeps her job. Trigger: her edit is late. In the control she syncs before the publication.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import HEADQUARTERS, Fleet, check_equal, run_scenario, wait_until
from support.migrations import VERSION_QUERY, query_plain_sqlite, wait_for_corrections

SCHEMA_SQL = """
CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT);
INSERT INTO job VALUES (1, 'cancelled'), (2, 'cancelled');
"""
LOCAL_SQL = """
CREATE TABLE local_draft(job_id INTEGER PRIMARY KEY, body TEXT);
CREATE TRIGGER local_draft_delete AFTER DELETE ON job BEGIN DELETE FROM local_draft WHERE job_id = old.id; END;
"""
EDIT_SQL = "UPDATE job SET state = 'open' WHERE id = 1; INSERT INTO local_draft VALUES (1, 'report');"
MIGRATION_SQL = "DELETE FROM job WHERE state = 'cancelled';"
QUERY = "SELECT id, state, body FROM job LEFT JOIN local_draft ON job_id = id"


def reopen_cancelled_job(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("ana")
    fleet.execute_sql("ana", LOCAL_SQL + EDIT_SQL)
    if is_control:
        fleet.sync_device("ana")
        wait_until(lambda: fleet.query_rows(HEADQUARTERS, "SELECT 1 FROM job WHERE state = 'open'"), "the merge")
    fleet.publish_migration(MIGRATION_SQL)
    fleet.sync_device("ana")
    wait_for_corrections(fleet, "ana")
    fleet.sync_device("ana")

    check_equal(fleet.query_rows("ana", VERSION_QUERY), [(2,)], "schema version of site=ana")
    archives = [path.name for path in (fleet.root / "ana/archive").glob("*.db")]
    check_equal(
        fleet.query_rows("ana", QUERY),
        query_plain_sqlite([SCHEMA_SQL, LOCAL_SQL, EDIT_SQL, MIGRATION_SQL], QUERY),
        f"jobs and drafts of site=ana, with {archives=} and warnings={fleet.get_status('ana')['warnings']}",
    )


run_scenario(reopen_cancelled_job)
