#!/usr/bin/env python3
"""O2, O5: a site's full-text index follows a migration, or `status` reports it.

Trigger: one file drops the indexed column and adds it again, which plain SQLite refuses because of the triggers.
The control writes the same values with an UPDATE.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario
from support.sample_schemas import FULL_TEXT_MIGRATION

SCHEMA_SQL = "CREATE TABLE job(id INTEGER PRIMARY KEY, notes TEXT); INSERT INTO job VALUES (1, 'pump');"
MIGRATION_SQL = "ALTER TABLE job DROP notes; ALTER TABLE job ADD notes TEXT NOT NULL DEFAULT 'none';"


def add_column_again(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("a")
    fleet.execute_sql("a", FULL_TEXT_MIGRATION)
    fleet.publish_migration("UPDATE job SET notes = 'none';" if is_control else MIGRATION_SQL)
    fleet.sync_device("a")
    if not is_control and "local_search" in fleet.run_command("status", "a").stdout:
        return
    matches = [fleet.query_rows("a", f"SELECT rowid FROM local_search('{word}')") for word in ("pump", "none")]
    check_equal(matches, [[], [(1,)]], "a: the matches of the dropped and the present value, without a report")


run_scenario(add_column_again)
