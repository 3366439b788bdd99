#!/usr/bin/env python3
"""P2, OPS-3: an older backup is restored, then a newer one. Edits that were sent long ago must keep their times."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, run_scenario
from support.recovery import JOB_SQL


def restore_two_backups(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SQL)
    fleet.add_devices("a", "b")
    fleet.execute_sql("a", "UPDATE job SET price = 11 WHERE id = 1; INSERT INTO job VALUES (3, 'new', 30)")
    fleet.run_command("backup", "a", fleet.root / "older.backup")
    fleet.sync_all()
    fleet.execute_sql("b", "UPDATE job SET price = 12 WHERE id = 1; DELETE FROM job WHERE id = 3")
    fleet.sync_all()
    fleet.execute_sql("a", "UPDATE job SET price = 22 WHERE id = 2")
    fleet.run_command("backup", "a", fleet.root / "newer.backup")
    if not is_control:
        fleet.run_command("restore", "a", fleet.root / "older.backup")  # The trigger.
    fleet.run_command("restore", "a", fleet.root / "newer.backup")
    fleet.sync_all()
    fleet.check_all_devices("SELECT id, price FROM job", [(1, 12), (2, 22)])


run_scenario(restore_two_backups)
