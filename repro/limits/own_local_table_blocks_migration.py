#!/usr/bin/env python3
"""P7: a laptop migrates although it already has the local_* table that the migration creates."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario


def migrate_beside_local_table(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE job(id INTEGER PRIMARY KEY);")
    fleet.add_devices("a")
    fleet.execute_sql("a", "CREATE TABLE local_draft(content TEXT)")
    fleet.publish_migration(f"CREATE TABLE {'IF NOT EXISTS' if is_control else ''} local_draft(id, content TEXT);")
    result = [fleet.run_command("sync", "a", expected_code=None) for _ in range(2)][-1]
    check_equal(fleet.get_status("a")["schema_version"], 2, f"schema_version ({result.stderr})")


run_scenario(migrate_beside_local_table)
