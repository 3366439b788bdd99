#!/usr/bin/env python3
"""P7: a laptop refuses a migration that creates a local_* table of a name that it uses, and names the way out.

It keeps its rows, sends its edits, and migrates once its table is renamed. The control has IF NOT EXISTS.
"""

import re
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, check_open_promise, check_true, run_scenario, wait_until


def migrate_beside_local_table(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE job(id INTEGER PRIMARY KEY);")
    fleet.add_devices("a")
    fleet.execute_sql("a", "CREATE TABLE local_draft AS SELECT 'report' AS content; INSERT INTO job VALUES (1)")
    fleet.publish_migration(f"CREATE TABLE {'IF NOT EXISTS' if is_control else ''} local_draft(id, content TEXT);")
    result = fleet.run_command("sync", "a", expected_code=0 if is_control else 1)
    check_open_promise(result.returncode == 0, "a local table blocks the migration")
    wait_until(lambda: fleet.query_rows("hq", "SELECT id FROM job") == [(1,)], "the laptop's edit arrives")
    table_name = "local_draft"
    if not is_control:
        check_equal(fleet.query_rows("a", "SELECT * FROM local_draft"), [("report",)], "the drafts after the refusal")
        match = re.search(r'ALTER TABLE "\w+" RENAME TO "(\w+)"', result.stderr)
        check_true(match is not None, f"sync names no statement: {result.stderr}")
        check_true(match[0] in fleet.run_command("status", "a", expected_code=None).stdout, "status lacks it")
        fleet.run_command("sql", "a", match[0])
        fleet.sync_device("a")
        table_name = match[1]
    check_equal(fleet.get_status("a")["schema_version"], 2, "schema_version")
    check_equal(fleet.query_rows("a", f"SELECT * FROM {table_name}"), [("report",)], "the drafts")


run_scenario(migrate_beside_local_table)
