#!/usr/bin/env python3
"""OPS-7, P1: a renamed table has a damaged page. The replacement of data.db must not delete its unreadable rows."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, run_scenario
from support.recovery import JOB_SQL, corrupt_table


def replace_file_with_renamed_table(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SQL)
    fleet.add_devices("a", "b")
    fleet.execute_sql("a", "INSERT OR IGNORE INTO job VALUES (2, 'ignored', 0)")
    if not is_control:
        fleet.execute_sql("a", "ALTER TABLE job RENAME TO old_job")  # The trigger.
    corrupt_table(fleet, "a", "job" if is_control else "old_job")
    fleet.run_command("backup", "a", fleet.root / "a.backup", expected_code=None)  # Marks the file as corrupt.
    fleet.sync_all()
    fleet.check_all_devices("SELECT id, price FROM job", [(1, 10), (2, 20)])


run_scenario(replace_file_with_renamed_table)
