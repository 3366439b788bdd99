#!/usr/bin/env python3
"""CONFLICT-1: a backup has unsent edits that their own author later replaced. After a restore, no conflict is
listed."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario
from support.recovery import JOB_SQL


def restore_backup_with_unsent_edits(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SQL)
    fleet.add_devices("a")
    fleet.execute_sql("a", "UPDATE job SET price = 11 WHERE id = 1; INSERT INTO job VALUES (3, 'new', 30)")
    if is_control:
        fleet.sync_all()
    fleet.run_command("backup", "a", fleet.root / "a.backup")
    fleet.execute_sql("a", "UPDATE job SET price = price + 1")
    fleet.sync_all()
    fleet.run_command("restore", "a", fleet.root / "a.backup")
    fleet.sync_all()
    check_equal(
        fleet.query_rows("a", "SELECT row_key, kind, lost_value FROM syncline_conflicts"),
        [],
        "conflicts of the fleet's only writer",
    )


run_scenario(restore_backup_with_unsent_edits)
