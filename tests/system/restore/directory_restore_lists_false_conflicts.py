#!/usr/bin/env python3
"""CONFLICT-1: the fleet's only writer lists no conflict for edits that it replaced itself.

Trigger: its directory is restored from a file-level copy with unsent edits. The control uses `backup` and `restore`.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.clocks import JOB_SCHEMA_SQL
from fleet import Fleet, check_equal, run_scenario


def restore_directory_copy(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    fleet.add_devices("a")
    fleet.execute_sql("a", "UPDATE job SET note = 'first' WHERE id = 1; INSERT INTO job VALUES (3, 'first')")
    fleet.run_command("backup", "a", fleet.root / "a.backup")
    fleet.copy_site("a", "copy")
    fleet.execute_sql("a", "UPDATE job SET note = note || ', second'")
    fleet.sync_all()
    if is_control:
        fleet.run_command("restore", "a", fleet.root / "a.backup")
    else:
        fleet.copy_site("copy", "a")
    fleet.sync_all()
    check_equal(fleet.query_rows("a", "SELECT row_key, kind FROM syncline_conflicts"), [], "conflicts of a")


run_scenario(restore_directory_copy)
