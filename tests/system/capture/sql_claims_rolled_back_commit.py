#!/usr/bin/env python3
"""CLIENT-14: `sql` says that statements are committed only if they are."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario


def fail_trailing_statement(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE job(id INTEGER PRIMARY KEY)")
    fleet.add_devices("a")
    commit_sql = "COMMIT;" if is_control else ""
    script = f"BEGIN; INSERT INTO job VALUES (1); {commit_sql} VACUUM INTO '{fleet.root}/missing/copy.db'"
    error = fleet.run_command("sql", "a", script, expected_code=1).stderr
    check_equal(
        bool(fleet.query_rows("a", "SELECT id FROM job")), "are committed" in error, f"row exists after {error}"
    )


run_scenario(fail_trailing_statement)
