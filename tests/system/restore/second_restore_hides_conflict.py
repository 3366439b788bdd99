#!/usr/bin/env python3
"""P9, CONFLICT-1: a backup's unsent write is listed if it loses to a write whose author never had it.

Trigger: the laptop is first restored from an older backup and edited, and then restored from the newer backup.
In the control another laptop makes the later write.
"""

import shutil
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.clocks import JOB_SCHEMA_SQL, LOST_VALUE_SQL, NOTE_SQL
from fleet import Fleet, check_equal, run_scenario


def restore_two_backups(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    fleet.add_devices("a", "b")
    fleet.run_command("backup", "a", fleet.root / "older.backup")
    fleet.execute_sql("a", "UPDATE job SET note = 'unsent' WHERE id = 1")
    fleet.run_command("backup", "a", fleet.root / "newer.backup")
    shutil.rmtree(fleet.root / "a")
    fleet.run_command("restore", "a", fleet.root / "older.backup")
    fleet.execute_sql("b" if is_control else "a", "UPDATE job SET note = 'unaware' WHERE id = 1")
    fleet.sync_all()
    fleet.run_command("restore", "a", fleet.root / "newer.backup")
    fleet.sync_all()
    fleet.check_all_devices(NOTE_SQL, [("unaware",)])
    check_equal(fleet.query_rows("a", LOST_VALUE_SQL), [("unsent",)], "conflicts of a")


run_scenario(restore_two_backups)
