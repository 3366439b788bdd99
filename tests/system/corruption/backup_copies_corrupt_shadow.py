#!/usr/bin/env python3
"""X1, L3: `backup` does not replace an intact backup with one that cannot correct late edits.

Headquarters is backed up to one file twice, and is then lost and restored. A laptop then pushes a late edit.
Trigger: a page of the migration's shadow replica is damaged between the two backups.
"""

import shutil
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario
from support.depot_links import poll_until
from support.migrations import corrupt_shadow_table
from support.sync_processes import JOB_SQL, try_sync

MIGRATION_SQL = """
CREATE TABLE total(id INTEGER PRIMARY KEY, price INTEGER);
INSERT INTO total SELECT 1, sum(price) FROM job;
"""
TOTAL_QUERY = "SELECT price FROM total"


def restore_latest_backup(fleet: Fleet, is_control: bool) -> None:
    backup_file = fleet.root / "hq.backup"
    fleet.start_headquarters(JOB_SQL)
    fleet.add_devices("laptop")
    fleet.publish_migration(MIGRATION_SQL)
    fleet.run_command("backup", "hq", backup_file)
    fleet.kill_server("hq")  # Its first run replaces the file.
    if not is_control:
        corrupt_shadow_table(fleet, 2, "job")
    result = fleet.run_command("backup", "hq", backup_file, expected_code=None)
    shutil.rmtree(fleet.root / "hq")
    fleet.run_command("restore", "hq", backup_file)
    fleet.start_server("hq")
    fleet.execute_sql("laptop", "UPDATE job SET price = 110 WHERE id = 1")
    try_sync(fleet, "laptop")
    poll_until(lambda: fleet.query_rows("hq", TOTAL_QUERY) == [(130,)], 30)
    check_equal(
        fleet.query_rows("hq", TOTAL_QUERY),
        [(130,)],
        f"the total at hq, after a second backup with exit code {result.returncode} and stderr={result.stderr!r}",
    )


run_scenario(restore_latest_backup)
