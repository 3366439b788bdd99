#!/usr/bin/env python3
"""OPS-2: 'backup' copies a site with its unsent edits.

Trigger: 'restore' has deferred an edit because the first backup has drift. After 'repair' the offline laptop is backed up
again, and that backup is restored on a new disk. In the control the first backup has no drift.
"""

import shutil
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, run_scenario
from support import JOB_SQL


def restore_second_backup(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SQL)
    fleet.add_devices("laptop", "reader")
    backup_file = fleet.root / "laptop.backup"
    if not is_control:
        fleet.execute_sql("laptop", "ALTER TABLE job ADD extra")
    fleet.run_command("backup", "laptop", backup_file)
    fleet.execute_sql("laptop", "UPDATE job SET state = 'done' WHERE id = 1")
    fleet.run_command("restore", "laptop", backup_file)
    fleet.run_command("repair", "laptop")
    if "replaced-1" in fleet.run_command("backup", "laptop", backup_file, expected_code=None).stderr:
        return
    shutil.rmtree(fleet.root / "laptop")
    fleet.run_command("restore", "laptop", backup_file)
    fleet.sync_all()
    fleet.check_all_devices("SELECT state FROM job WHERE id = 1", [("done",)])


run_scenario(restore_second_backup)
