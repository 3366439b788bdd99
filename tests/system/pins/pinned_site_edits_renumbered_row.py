#!/usr/bin/env python3
"""B9, QUARANTINE-1: a site on an older version must not apply a newer edit to a different row.

Trigger: V2 renumbers the keys of a checklist. A migrated laptop marks "test for gas leak" as done. A laptop pinned to
version 1 applies that edit under the old numbering, and shows "clean filter" as done. With `--reseed`, V2 deletes the
rows and inserts them with other keys instead. In the control, V2 adds a column and keeps the keys.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.migrations import VERSION_QUERY
from fleet import Fleet, check_equal, check_true, run_scenario

SCHEMA_SQL = """
CREATE TABLE step(position INTEGER PRIMARY KEY, title TEXT, is_done INTEGER NOT NULL DEFAULT 0);
INSERT INTO step(position, title) VALUES (1, 'open cover'), (2, 'clean filter'), (3, 'test for gas leak');
"""
RENUMBER_SQL = "PRAGMA syncline_keys = 'REUSE ON step'; UPDATE step SET position = position - 1;"
RESEED_SQL = """
DELETE FROM step;
INSERT INTO step(position, title) VALUES (1, 'open cover'), (2, 'test for gas leak'), (3, 'clean filter');
"""
DONE_QUERY = "SELECT title FROM step WHERE is_done"


def edit_renumbered_row(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("migrated", "pinned")
    fleet.run_command("pin", "pinned", 1)
    migration_sql = RESEED_SQL if "--reseed" in sys.argv else RENUMBER_SQL
    fleet.publish_migration("ALTER TABLE step ADD note TEXT;" if is_control else migration_sql)
    fleet.sync_device("migrated")
    fleet.execute_sql("migrated", "UPDATE step SET is_done = 1 WHERE title = 'test for gas leak'")
    fleet.sync_device("migrated")
    fleet.sync_device("pinned")
    expected_rows = [("test for gas leak",)]
    pinned_rows = fleet.query_rows("pinned", DONE_QUERY)
    check_equal(fleet.query_rows("pinned", VERSION_QUERY), [(1,)], "schema_version of site=pinned")
    fleet.run_command("unpin", "pinned")
    fleet.sync_device("pinned")
    fleet.check_all_devices(DONE_QUERY, expected_rows)
    check_true(pinned_rows in ([], expected_rows), f"site=pinned showed is_done=1 for {pinned_rows} at version 1")


run_scenario(edit_renumbered_row)
