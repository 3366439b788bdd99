#!/usr/bin/env python3
"""P7, SCHEMA-8: restoring a backup taken during `migrate` must not run a data statement's edits a second time."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, run_scenario, wait_until
from support.migrations import delay_migration_commit
from support.restores import restore_without_log

SCHEMA = """
CREATE TABLE tariff(id INTEGER PRIMARY KEY, cents INTEGER);
CREATE TABLE job(id INTEGER PRIMARY KEY, cents INTEGER);
INSERT INTO tariff VALUES (1, 5000);
INSERT INTO job VALUES (1, NULL), (2, NULL);
"""
MIGRATION = "UPDATE job SET cents = (SELECT cents FROM tariff);"
QUERY = "SELECT * FROM job ORDER BY id"


def restore_backup_from_migration(fleet: Fleet, is_control: bool) -> None:
    backup_path = fleet.root / "hq.backup"
    fleet.start_headquarters(SCHEMA)
    fleet.add_depot("north")
    fleet.add_devices("a")
    with delay_migration_commit(fleet, MIGRATION, "north"):
        if not is_control:
            fleet.run_command("backup", "hq", backup_path)
    wait_until(lambda: fleet.query_rows("north", QUERY) == [(1, 5000), (2, 5000)], "north has the backfill")
    if is_control:
        fleet.run_command("backup", "hq", backup_path)
    fleet.sync_device("a", "north")
    fleet.execute_sql("a", "UPDATE job SET cents = 7250 WHERE id = 1")
    fleet.sync_device("a", "north")
    wait_until(lambda: (1, 7250) in fleet.query_rows("hq", QUERY), "hq has the update")
    fleet.kill_server("hq")
    restore_without_log(fleet, "hq", backup_path)
    fleet.execute_sql("hq", "INSERT INTO tariff VALUES (2, 6000)")  # Any write before `serve` starts.
    fleet.start_server("hq")
    fleet.sync_all()
    fleet.sync_all()
    fleet.check_all_devices(QUERY, [(1, 7250), (2, 5000)])


run_scenario(restore_backup_from_migration)
