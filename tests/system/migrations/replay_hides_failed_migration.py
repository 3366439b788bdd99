#!/usr/bin/env python3
"""STATUS-1, QUARANTINE-5, SCHEMA-11: 'quarantine --replay' migrates and applies the held edits, or reports the failure.

Trigger: the migration fails on the laptop, which has its own table of that name. The control has no such table.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_true, run_scenario
from support.recovery import JOB_SQL


def replay_with_failing_migration(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SQL)
    fleet.add_devices("pinned", "author")
    fleet.run_command("pin", "pinned", 1)
    if not is_control:
        fleet.execute_sql("pinned", "CREATE TABLE part(name TEXT)")
    fleet.publish_migration("CREATE TABLE part(id INTEGER PRIMARY KEY, name TEXT);")
    fleet.sync_device("author")
    fleet.execute_sql("author", "INSERT INTO part VALUES (1, 'seal')")
    fleet.sync_all()
    fleet.run_command("unpin", "pinned")
    result = fleet.run_command("quarantine", "pinned", "--replay", expected_code=None)
    status = fleet.get_status("pinned")
    check_true(
        status["schema_version"] == 2 or result.returncode != 0 or "already exists" in result.stdout + result.stderr,
        f"--replay exits with 0 and no warning, with migration_failure={status['migration_failure']!r}",
    )


run_scenario(replay_with_failing_migration)
