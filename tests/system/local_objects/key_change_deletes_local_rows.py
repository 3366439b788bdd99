#!/usr/bin/env python3
"""SCHEMA-7, P9: a rebuild keeps a site's local data, and a removed write is listed.

Trigger: a laptop has an unsent job with a local draft when a STRICT rebuild arrives. A local DELETE trigger removes the
drafts of deleted jobs, but nobody deletes a job. The control syncs the job before the rebuild.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, run_scenario

TRIGGER_SQL = (
    "CREATE TRIGGER local_delete AFTER DELETE ON job BEGIN DELETE FROM local_draft WHERE job_id = old.id; END;"
)
REBUILD_SQL = """
CREATE TABLE new_job(id TEXT PRIMARY KEY, notes TEXT) STRICT;
INSERT INTO new_job SELECT * FROM job;
DROP TABLE job;
ALTER TABLE new_job RENAME TO job;
"""


def rebuild_with_unsent_row(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE job(id VARCHAR(9) PRIMARY KEY, notes TEXT)")
    fleet.publish_migration("CREATE TABLE local_draft(job_id TEXT, body TEXT);" + TRIGGER_SQL)
    fleet.add_devices("a")
    fleet.execute_sql("a", "INSERT INTO job VALUES ('j1', 'pump'); INSERT INTO local_draft VALUES ('j1', 'report')")
    if is_control:
        fleet.sync_all()
    fleet.publish_migration(REBUILD_SQL + TRIGGER_SQL)
    fleet.sync_all()
    fleet.check_all_devices("SELECT * FROM local_draft", [("j1", "report")])


run_scenario(rebuild_with_unsent_row)
