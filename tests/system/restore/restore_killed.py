#!/usr/bin/env python3
"""OPS-1, OPS-3: restore is killed at each of its steps and repeated. The site must still send its unsent edits."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario
from kill_injection import kill_command_at
from support.recovery import JOB_SQL

KILL_POINTS = [
    ("snapshots/replacement/previous", "rename", 1),
    ("control.db-wal", "pwrite", 3),
    ("log.db-wal", "pwrite", 3),
    ("data.db-wal", "pwrite", 20),
    ("data.db", "pwrite", 5),
]


def repeat_killed_restore(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SQL)
    fleet.add_devices("a", "b")
    backup_file = fleet.root / "a.backup"
    fleet.execute_sql("a", "CREATE TABLE local_note(body TEXT); INSERT INTO local_note VALUES ('backup')")
    fleet.run_command("backup", "a", backup_file)
    for index, kill_point in enumerate(KILL_POINTS):
        fleet.execute_sql("a", f"INSERT INTO job VALUES ({100 + index}, 'unsent', 0); DELETE FROM local_note")
        if not is_control:
            kill_command_at(fleet, kill_point, "restore", "a", backup_file)  # The trigger.
        fleet.run_command("restore", "a", backup_file)
        check_equal(fleet.query_rows("a", "SELECT body FROM local_note"), [("backup",)], "a: local_note")
    fleet.run_command("sync", "a/replaced-1")
    fleet.sync_device("b")
    check_equal(fleet.query_rows("b", "SELECT id FROM job WHERE state = 'unsent'"), [(100,)], "b: rows of replaced-1")
    fleet.sync_all()
    fleet.check_all_devices("SELECT count(*) FROM job WHERE state = 'unsent'", [(len(KILL_POINTS),)])


run_scenario(repeat_killed_restore)
