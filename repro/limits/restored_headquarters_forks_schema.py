#!/usr/bin/env python3
"""P2, P7: a restored headquarters must not publish a version again that only a laptop enrolled after the backup has."""

from support import create_backup, restore_backup
from fleet import Fleet, check_equal, run_scenario
from history.support import JOB_SCHEMA_SQL
from replication.support import try_sync


def publish_after_restore(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    fleet.add_devices("early")
    create_backup(fleet, "hq")
    fleet.add_devices("recent")
    if is_control:
        create_backup(fleet, "hq")
    fleet.publish_migration("ALTER TABLE job ADD price INTEGER;")
    fleet.sync_device("recent")
    restore_backup(fleet, "hq")
    fleet.start_server("hq")
    fleet.sync_device("early")
    (fleet.root / "migrations/V2__change.sql").write_text("ALTER TABLE job ADD city TEXT;")
    migration = fleet.run_command("migrate", "hq", fleet.root / "migrations", "--yes", expected_code=None)
    result = try_sync(fleet, "recent")
    check_equal(result.returncode, 0, f"sync after migrate exited with {migration.returncode} ({result.stderr})")


run_scenario(publish_after_restore)
