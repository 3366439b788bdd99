#!/usr/bin/env python3
"""P7: a laptop that has its own table with the name of a migration's new table must still migrate."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario
from support.clocks import JOB_SCHEMA_SQL
from support.sync_processes import try_sync


def migrate_beside_own_table(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    fleet.add_devices("a")
    fleet.execute_sql("a", f"CREATE TABLE {'draft' if is_control else 'invoice'}(content TEXT)")
    fleet.publish_migration("CREATE TABLE invoice(id INTEGER PRIMARY KEY, total INTEGER);")
    result = [try_sync(fleet, "a") for _ in range(2)][-1]
    check_equal(fleet.get_status("a")["schema_version"], 2, f"schema version of a ({result.stderr})")


run_scenario(migrate_beside_own_table)
