#!/usr/bin/env python3
"""OPS-1, OPS-3: restore of a backup from before a migration is killed and repeated. It must keep the unsent edits."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, run_scenario
from kill_injection import kill_command_at
from support.recovery import JOB_SQL


def repeat_killed_restore(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SQL)
    fleet.add_devices("a", "b")
    backup_file = fleet.root / "a.backup"
    fleet.run_command("backup", "a", backup_file)
    fleet.publish_migration("ALTER TABLE job ADD note TEXT; INSERT INTO job VALUES (3, 'new', 30, NULL);")
    fleet.sync_all()
    fleet.execute_sql("a", "UPDATE job SET price = 11 WHERE id = 1")
    if not is_control:
        kill_command_at(fleet, ("data.db-wal", "pwrite", 20), "restore", "a", backup_file)  # The trigger.
    fleet.run_command("restore", "a", backup_file)
    fleet.sync_all()
    fleet.check_all_devices("SELECT price FROM job", [(11,), (20,), (30,)])


run_scenario(repeat_killed_restore)
