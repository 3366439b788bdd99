#!/usr/bin/env python3
"""R6, M2: the script of `export --missing-from` does not leave a row under both its old and its new key.

Trigger: the other site has updated the row after the exported key change.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario
from support.sync_processes import JOB_SQL
from support.recovery import run_sql_file


def export_key_change(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SQL)
    fleet.add_devices("lost", "kept")
    fleet.execute_sql("lost", "UPDATE job SET id = 7 WHERE id = 1")
    if not is_control:
        fleet.execute_sql("kept", "UPDATE job SET state = 'done' WHERE id = 1")
    fleet.sync_device("kept")
    script_file = fleet.root / "edits.sql"
    fleet.run_command("export", "lost", script_file, "--missing-from", fleet.root / "kept")
    run_sql_file(fleet, "kept", script_file)
    check_equal(fleet.query_rows("kept", "SELECT count(*) FROM job"), [(2,)], "the number of jobs")


run_scenario(export_key_change)
