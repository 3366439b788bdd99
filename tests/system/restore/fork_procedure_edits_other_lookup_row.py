#!/usr/bin/env python3
"""X5, B3: the runbook's procedure for two different publications writes no edit to another row without a warning.

Both branches publish a lookup table with a constant column `is_active`, and assign its keys in another order. On the
abandoned branch, a laptop corrects the code of one row. Trigger: that row is 'new', whose key names 'cancelled' in the
kept branch. In the control it is 'paid', which has the same key in both.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_true, run_scenario, wait_until
from support.recovery import run_sql_file
from support.row_history import create_backup, restore_backup
from support.sync_processes import stop_server, try_sync

SCHEMA_SQL = "CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT); INSERT INTO job VALUES (1, 'new'), (2, 'paid');"
MIGRATION_SQL = """
CREATE TABLE state(id INTEGER PRIMARY KEY, code TEXT UNIQUE, is_active INTEGER NOT NULL DEFAULT 1);
INSERT INTO state(code) SELECT DISTINCT state FROM job;
ALTER TABLE job ADD state_id INTEGER REFERENCES state;
UPDATE job SET state_id = (SELECT id FROM state WHERE code = job.state);
ALTER TABLE job DROP state;
"""


def sync_until_success(fleet: Fleet, site: str) -> None:
    wait_until(lambda: try_sync(fleet, site).returncode == 0, f"site={site} syncs")


def end_fork_with_edited_lookup_row(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("early")
    create_backup(fleet, "hq")
    fleet.add_devices("recent")
    fleet.execute_sql("hq", "UPDATE job SET state = 'cancelled' WHERE id = 1")
    fleet.publish_migration(MIGRATION_SQL)
    fleet.sync_device("recent")

    restore_backup(fleet, "hq")
    fleet.start_server("hq")
    sync_until_success(fleet, "early")
    fleet.schema_version = 1
    fleet.publish_migration(MIGRATION_SQL)
    sync_until_success(fleet, "early")
    fleet.execute_sql("early", f"UPDATE state SET code = upper(code) WHERE code = '{'paid' if is_control else 'new'}'")
    sync_until_success(fleet, "early")

    stop_server(fleet, "hq")
    (fleet.root / "hq").rename(fleet.root / "old-hq")
    fleet.run_command("restore", "hq", fleet.root / "hq.backup")
    fleet.run_command("export", "old-hq", fleet.root / "first.sql", "--missing-from", fleet.root / "hq")
    fleet.start_server("hq")
    sync_until_success(fleet, "recent")
    (fleet.root / "early").rename(fleet.root / "old-early")
    fleet.run_command("join", "early", "--credentials", fleet.root / "early.credentials")
    sync_until_success(fleet, "early")

    script_file = fleet.root / "edits.sql"
    warnings = fleet.run_command("export", "old-hq", script_file, "--missing-from", fleet.root / "hq").stderr
    result = run_sql_file(fleet, "hq", script_file)
    rows = fleet.query_rows("hq", "SELECT code FROM job JOIN state ON state.id = state_id WHERE job.id = 1")
    check_true(
        rows == [("cancelled",)],
        f"the cancelled job has {rows=}; export printed {warnings!r}, sql {result.stdout + result.stderr!r}",
    )


run_scenario(end_fork_with_edited_lookup_row)
