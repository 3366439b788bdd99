#!/usr/bin/env python3
"""OPS-6, P7: data.db is lost, and the application creates its local table at startup. sync must fetch the file."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario
from support.recovery import JOB_SQL


def fetch_missing_file(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SQL)
    fleet.add_devices("a")
    (fleet.root / "a/data.db").unlink()
    fleet.execute_sql("a", "PRAGMA journal_mode = WAL")
    if not is_control:
        fleet.execute_sql("a", "CREATE TABLE IF NOT EXISTS local_draft(body TEXT)")  # The trigger.
    result = fleet.run_command("sync", "a", expected_code=None)
    check_equal(result.returncode, 0, f"exit code of sync ({result.stderr})")
    fleet.check_all_devices("SELECT id FROM job", [(1,), (2,)])


run_scenario(fetch_missing_file)
