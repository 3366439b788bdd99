#!/usr/bin/env python3
"""A limit of P7: a restored headquarters publishes a version again that only a laptop enrolled after the backup has.

The control never had that laptop or that version, and must publish. Headquarters has the same files and gets the same
answers in both histories. The laptop is told, and the steps that its error names keep every edit of both branches.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_open_promise, check_true, run_scenario, wait_until
from support.clocks import JOB_SCHEMA_SQL, stop_server
from support.row_history import create_backup, restore_backup
from support.sync_processes import try_sync


def publish_after_restore(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    fleet.add_devices("early")
    create_backup(fleet, "hq")
    if not is_control:
        fleet.add_devices("recent")
        fleet.publish_migration("ALTER TABLE job ADD price INTEGER;")
        fleet.sync_device("recent")
        fleet.execute_sql("recent", "INSERT INTO job VALUES (8, 'sent', 80)")
        fleet.sync_device("recent")
        fleet.execute_sql("recent", "INSERT INTO job VALUES (9, 'unsent', 90)")
    restore_backup(fleet, "hq")
    fleet.start_server("hq")
    sync_until_success(fleet, "early")
    fleet.schema_version = 1
    fleet.execute_sql("hq", "INSERT INTO job VALUES (10, 'before the fork')")
    fleet.publish_migration("ALTER TABLE job ADD city TEXT;")
    if is_control:
        return

    fleet.execute_sql("hq", "INSERT INTO job VALUES (11, 'after the fork', 'Bonn')")
    sync_until_success(fleet, "early")
    fleet.execute_sql("early", "INSERT INTO job VALUES (12, 'confirmed', 'Kiel')")
    sync_until_success(fleet, "early")
    result = try_sync(fleet, "recent")
    check_open_promise(result.returncode == 0, "version 2 is published twice, so the laptop cannot sync")
    check_true(result.returncode == 1 and "--missing-from" in result.stderr, f"sync of recent: {result.stderr}")

    stop_server(fleet, "hq")
    for site in "hq", "early":
        (fleet.root / site).rename(fleet.root / f"old-{site}")
    stderr = fleet.run_command("restore", "hq", fleet.root / "hq.backup").stderr
    check_true("--missing-from" in stderr, f"the restore does not mention the previous directory: {stderr}")
    fleet.start_server("hq")
    sync_until_success(fleet, "recent")
    fleet.run_command("join", "early", "--credentials", fleet.root / "early.credentials")
    sync_until_success(fleet, "early")
    (fleet.root / "migrations/V2__change.sql").write_text("ALTER TABLE job ADD price INTEGER;")
    fleet.publish_migration("ALTER TABLE job ADD city TEXT;")
    sync_until_success(fleet, "early")
    for site in "hq", "early":
        script_file = fleet.root / f"{site}.sql"
        fleet.run_command("export", f"old-{site}", script_file, "--missing-from", fleet.root / site)
        fleet.execute_sql(site, script_file.read_text())

    sql = "SELECT * FROM job WHERE id >= 8"
    for site in "early", "recent":
        wait_until(lambda: try_sync(fleet, site) and len(fleet.query_rows(site, sql)) == 5, f"{site} has five new jobs")
    fleet.check_all_devices(
        sql,
        [
            (8, "sent", 80, None),
            (9, "unsent", 90, None),
            (10, "before the fork", None, None),
            (11, "after the fork", None, "Bonn"),
            (12, "confirmed", None, "Kiel"),
        ],
    )


def sync_until_success(fleet: Fleet, site: str) -> None:
    wait_until(lambda: try_sync(fleet, site).returncode == 0, f"site={site} syncs")


run_scenario(publish_after_restore)
