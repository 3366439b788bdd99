#!/usr/bin/env python3
"""X3, O1: the replacement of a corrupt `data.db` keeps the site's local objects as they are, and saves still work.

The site has dropped the published triggers of a full-text index, as local-objects.md advises for several obstacles.
Trigger: `data.db` is then found corrupt. The control leaves it intact.
"""

import sqlite3
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, PromiseViolation, run_scenario
from support.recovery import corrupt_table
from support.sample_schemas import FULL_TEXT_MIGRATION

SCHEMA_SQL = "CREATE TABLE job(id INTEGER PRIMARY KEY, notes TEXT); CREATE TABLE part(id INTEGER PRIMARY KEY);"


def replace_file_without_triggers(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.publish_migration(FULL_TEXT_MIGRATION)
    fleet.add_devices("a")
    for event in "insert", "update", "delete":
        fleet.execute_sql("a", f"DROP TRIGGER local_search_{event}")
    fleet.execute_sql("a", "INSERT INTO job VALUES (1, 'pump')")
    fleet.sync_device("a")
    if not is_control:
        corrupt_table(fleet, "a", "part")
    fleet.run_command("compare", "a")
    try:
        fleet.execute_sql("a", "UPDATE job SET notes = 'valve'")
    except sqlite3.DatabaseError as error:
        names = fleet.query_rows("a", "SELECT name FROM sqlite_schema WHERE type = 'trigger' AND name GLOB 'local_*'")
        raise PromiseViolation(f"a: the UPDATE failed with error={error}; local triggers: {names}") from error
    fleet.sync_all()
    fleet.check_all_devices("SELECT notes FROM job", [("valve",)])


run_scenario(replace_file_without_triggers)
