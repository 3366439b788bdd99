#!/usr/bin/env python3
"""X5, B1: the runbook's procedure for two different publications repeats or names every edit of the abandoned branch.

A laptop syncs a price with the restored headquarters, and is then lost. Trigger: the abandoned branch's migration moves
the prices to another table. In the control it only adds that table.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_true, run_scenario, wait_until
from support.recovery import run_sql_file
from support.row_history import create_backup, restore_backup
from support.sync_processes import JOB_SQL, stop_server, try_sync

TABLE_SQL = "CREATE TABLE cost(job_id INTEGER PRIMARY KEY REFERENCES job, amount INTEGER);"
MOVE_SQL = "INSERT INTO cost SELECT id, price FROM job; ALTER TABLE job DROP price;"
KEPT_MIGRATION_SQL = "ALTER TABLE job ADD note TEXT;"
PRICE = 987654321


def sync_until_success(fleet: Fleet, site: str) -> None:
    wait_until(lambda: try_sync(fleet, site).returncode == 0, f"site={site} syncs")


def end_fork_with_moved_column(fleet: Fleet, is_control: bool) -> None:
    migration_sql = TABLE_SQL if is_control else TABLE_SQL + MOVE_SQL
    price_query = "SELECT price FROM job WHERE id = 1" if is_control else "SELECT amount FROM cost WHERE job_id = 1"
    fleet.start_headquarters(JOB_SQL)
    fleet.add_devices("lost")
    create_backup(fleet, "hq")
    fleet.add_devices("recent")
    fleet.publish_migration(KEPT_MIGRATION_SQL)
    fleet.sync_device("recent")

    restore_backup(fleet, "hq")
    fleet.start_server("hq")
    fleet.execute_sql("lost", f"UPDATE job SET price = {PRICE} WHERE id = 1")
    sync_until_success(fleet, "lost")
    wait_until(lambda: (PRICE,) in fleet.query_rows("hq", "SELECT price FROM job"), "hq merges the price")
    fleet.schema_version = 1
    fleet.publish_migration(migration_sql)
    wait_until(lambda: fleet.query_rows("hq", price_query) == [(PRICE,)], "the abandoned branch shows the price")
    fleet.run_command("revoke", "hq", "lost")

    stop_server(fleet, "hq")
    (fleet.root / "hq").rename(fleet.root / "old-hq")
    fleet.run_command("restore", "hq", fleet.root / "hq.backup")
    fleet.run_command("export", "old-hq", fleet.root / "first.sql", "--missing-from", fleet.root / "hq")
    fleet.start_server("hq")
    sync_until_success(fleet, "recent")
    (fleet.root / "migrations/V2__change.sql").write_text(KEPT_MIGRATION_SQL)
    fleet.publish_migration(migration_sql)

    script_file = fleet.root / "edits.sql"
    outputs = [fleet.run_command("export", "old-hq", script_file, "--missing-from", fleet.root / "hq")]
    script = script_file.read_text() if script_file.exists() else ""
    if script:
        outputs.append(run_sql_file(fleet, "hq", script_file))
    text = " ".join(output.stdout + output.stderr for output in outputs)
    rows = fleet.query_rows("hq", price_query)
    check_true(
        rows == [(PRICE,)] or (f'"price" = {PRICE}' in script and "edits of table job" in text),
        f"hq has price={rows} instead of {PRICE}, and neither the script nor the output names it: {text}",
    )


run_scenario(end_fork_with_moved_column)
