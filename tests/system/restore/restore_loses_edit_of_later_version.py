#!/usr/bin/env python3
"""P1: an only depot's unsent edit must reach the fleet after `restore` of a backup with an earlier schema version."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.row_history import create_backup
from fleet import Fleet, check_equal, run_scenario
from support.clocks import JOB_SCHEMA_SQL, NOTE_SQL, stop_server
from support.sync_processes import try_sync


def restore_earlier_version(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    fleet.add_devices("a")
    create_backup(fleet, "hq")
    fleet.publish_migration("ALTER TABLE job ADD price INTEGER;")
    if is_control:
        create_backup(fleet, "hq")
    fleet.sync_device("a")
    stop_server(fleet, "hq")
    fleet.execute_sql("hq", "UPDATE job SET note = 'unsent', price = 1 WHERE id = 1")
    result = fleet.run_command("restore", "hq", fleet.root / "hq.backup", expected_code=None)
    fleet.start_server("hq")
    for _ in range(5):
        try_sync(fleet, "a")
    check_equal(fleet.query_rows("a", NOTE_SQL), [("unsent",)], f"note at a ({result.stderr})")


run_scenario(restore_earlier_version)
