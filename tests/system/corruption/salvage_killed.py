#!/usr/bin/env python3
"""P1, P9: sync is killed while it replaces a corrupt data.db. The next sync must still send the readable edit."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario
from kill_injection import kill_command_at
from support.driver_scenarios import ARCHIVE_SQL, corrupt_table

KILL_POINTS = [
    ("snapshots/replacement/readable.db", "pwrite", 1),  # While the readable rows are copied.
    ("snapshots/replacement/previous", "rename", 1),  # Before corrupt-1 appears.
    ("data.db-wal", "pwrite", 20),  # Before the commit.
    ("data.db", "pwrite", 5),  # During the checkpoint.
    ("data.db.corrupt", "unlink", 1),  # Before the marker is removed.
]


def kill_during_replacement(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT);" + ARCHIVE_SQL)
    fleet.add_devices("a", "b")
    fleet.execute_sql("a", "CREATE TABLE local_draft(id)")
    for index, kill_point in enumerate(KILL_POINTS):
        fleet.execute_sql("a", f"INSERT INTO job VALUES ({index}, 'unsent'); INSERT INTO local_draft VALUES ({index})")
        corrupt_table(fleet, "a", "_syncline_vector")
        fleet.run_command("backup", "a", fleet.root / "a.backup", expected_code=1)  # Marks the file as corrupt.
        if not is_control:
            kill_command_at(fleet, kill_point, "sync", "a")  # The trigger.
        fleet.sync_device("a")
    fleet.sync_all()
    expected_rows = [(index,) for index in range(len(KILL_POINTS))]
    fleet.check_all_devices("SELECT id FROM job", expected_rows)
    check_equal(fleet.query_rows("a", "SELECT id FROM local_draft"), expected_rows, "a: local_draft")


run_scenario(kill_during_replacement)
