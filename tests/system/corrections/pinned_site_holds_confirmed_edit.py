#!/usr/bin/env python3
"""N1, B3: a site that is pinned at a corrected migration applies the edits that fit its version.

Trigger: headquarters writes a column of a later version before it confirms a late edit. The pinned site holds that write,
and behind it the confirmation. In the control headquarters writes that column after the confirmation.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario
from support.migrations import wait_for_corrections

SCHEMA_SQL = """
CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT, note TEXT);
CREATE TABLE part(id INTEGER PRIMARY KEY, name TEXT);
INSERT INTO job VALUES (1, 'new', NULL);
INSERT INTO part VALUES (1, 'valve');
"""
MIGRATION_SQL = """
CREATE TABLE state(code TEXT PRIMARY KEY);
INSERT INTO state SELECT DISTINCT state FROM job;
"""
NEW_COLUMN_SQL = "UPDATE part SET price = 5"


def sync_pinned_site(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("author", "pinned")
    fleet.run_command("pin", "pinned", 2)
    fleet.execute_sql("author", "UPDATE job SET note = 'late'")
    fleet.publish_migration(MIGRATION_SQL)
    fleet.publish_migration("ALTER TABLE part ADD price INTEGER;")
    if not is_control:
        fleet.execute_sql("hq", NEW_COLUMN_SQL)
    fleet.sync_device("author")
    wait_for_corrections(fleet, "author")
    if is_control:
        fleet.execute_sql("hq", NEW_COLUMN_SQL)
    fleet.execute_sql("author", "UPDATE part SET name = 'pump'")
    fleet.sync_device("author")
    for _ in range(3):
        fleet.sync_device("pinned")
    held_rows = fleet.query_rows("pinned", "SELECT * FROM syncline_quarantine")
    rows = fleet.query_rows("pinned", "SELECT note FROM job UNION ALL SELECT name FROM part")
    check_equal(rows, [("late",), ("pump",)], f"rows of site=pinned with {held_rows=}")


run_scenario(sync_pinned_site)
