#!/usr/bin/env python3
"""T2, O5: neither leaving a partition nor a key change erases a local row that only the application can write.

A local DELETE trigger removes a job's draft. In one sync, the laptop leaves `southland` and applies a migration that
adds a column to the key of `job`. The control syncs between the migration and `subscribe`.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario
from support.partitions import start_regional_fleet

LOCAL_SQL = """
CREATE TABLE local_draft(region TEXT, job_id INTEGER, body TEXT);
INSERT INTO local_draft VALUES ('northland', 1, 'north draft'), ('southland', 1, 'south draft');
CREATE TRIGGER local_delete_draft AFTER DELETE ON job BEGIN
  DELETE FROM local_draft WHERE region = old.region AND job_id = old.id;
END;
"""
MIGRATION_SQL = """
CREATE TABLE new_job(region TEXT NOT NULL, id INTEGER NOT NULL, state TEXT NOT NULL, PRIMARY KEY(region, id, state));
INSERT INTO new_job SELECT region, id, state FROM job;
DROP TABLE job;
ALTER TABLE new_job RENAME TO job;
"""


def leave_partition_with_key_change(fleet: Fleet, is_control: bool) -> None:
    start_regional_fleet(fleet, van="northland southland")
    fleet.run_command("join", "van", "--credentials", fleet.root / "van.credentials")
    fleet.execute_sql("van", LOCAL_SQL)
    fleet.publish_migration(MIGRATION_SQL)
    if is_control:
        fleet.sync_device("van")
    fleet.run_command("subscribe", "hq", "van", "northland")
    fleet.sync_device("van")
    check_equal(
        fleet.query_rows("van", "SELECT body FROM local_draft ORDER BY region"),
        [("north draft",), ("south draft",)],
        f"drafts (warnings={fleet.get_status('van')['warnings']})",
    )


run_scenario(leave_partition_with_key_change)
