#!/usr/bin/env python3
"""X5, B3: the runbook's procedure for two different publications writes no edit to another row without a warning.

The abandoned branch has published a lookup table. Step 2 publishes that file again, and step 4 repeats a laptop's new
job, which refers to a lookup row. Trigger: the kept branch has edited a job, so the file assigns other keys there.
"""

import re
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, check_true, run_scenario, wait_until
from support.recovery import run_sql_file
from support.row_history import create_backup, restore_backup
from support.sync_processes import stop_server, try_sync

SCHEMA_SQL = """
CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT);
INSERT INTO job VALUES (1, 'new'), (2, 'paid'), (3, 'cancelled'), (4, 'new');
"""
MIGRATION_SQL = """
CREATE TABLE state(id INTEGER PRIMARY KEY, code TEXT UNIQUE);
INSERT INTO state(code) SELECT DISTINCT state FROM job;
ALTER TABLE job ADD state_id INTEGER REFERENCES state;
UPDATE job SET state_id = (SELECT id FROM state WHERE code = job.state);
ALTER TABLE job DROP state;
"""
KEPT_MIGRATION_SQL = "ALTER TABLE job ADD note TEXT;"
STATE_QUERY = "SELECT code FROM job LEFT JOIN state ON state.id = state_id WHERE job.id = 5"


def sync_until_success(fleet: Fleet, site: str) -> None:
    wait_until(lambda: try_sync(fleet, site).returncode == 0, f"site={site} syncs")


def end_fork_with_lookup_table(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("early")
    create_backup(fleet, "hq")
    fleet.add_devices("recent")
    fleet.publish_migration(KEPT_MIGRATION_SQL)
    fleet.sync_device("recent")
    if not is_control:
        fleet.execute_sql("recent", "UPDATE job SET state = 'cancelled' WHERE id = 1")

    restore_backup(fleet, "hq")
    fleet.start_server("hq")
    sync_until_success(fleet, "early")
    fleet.schema_version = 1
    fleet.publish_migration(MIGRATION_SQL)
    sync_until_success(fleet, "early")
    fleet.execute_sql("early", "INSERT INTO job(id, state_id) SELECT 5, id FROM state WHERE code = 'new'")
    fleet.execute_sql("early", "INSERT INTO job(id, state_id) SELECT 6, id FROM state WHERE code = 'paid'")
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
    (fleet.root / "migrations/V2__change.sql").write_text(KEPT_MIGRATION_SQL)
    fleet.publish_migration(MIGRATION_SQL)

    script_file = fleet.root / "edits.sql"
    outputs = [
        fleet.run_command("export", "old-hq", script_file, "--missing-from", fleet.root / "hq", expected_code=None)
    ]
    if outputs[0].returncode == 0:
        outputs.append(run_sql_file(fleet, "hq", script_file))
    warnings = " ".join(output.stderr for output in outputs)
    check_equal([output.returncode for output in outputs], [0, 0], f"exit codes of export and sql ({warnings})")
    check_equal("table state" in warnings, not is_control, f"whether export warns ({warnings})")
    check_equal(fleet.query_rows("hq", STATE_QUERY), [("new",)] * is_control, "state of job 5 at site=hq")
    check_equal(
        fleet.query_rows("hq", STATE_QUERY.replace("5", "6")), [("paid",)], "state of job 6, whose key is equal"
    )
    if not is_control:
        check_true(
            bool(re.search(r"^-- INSERT .* VALUES \(5, 1\)", script_file.read_text(), re.M)), "job 5 is a comment"
        )


run_scenario(end_fork_with_lookup_table)
