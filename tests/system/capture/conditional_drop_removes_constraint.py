#!/usr/bin/env python3
"""SCHEMA-5: DROP INDEX IF EXISTS of a name that no migration has used must keep a column's UNIQUE constraint.

Trigger: it names the constraint's generated index. The control repeats that index with IF NOT EXISTS, which must publish.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import HEADQUARTERS, Fleet, check_equal, run_scenario

CONTROL_SQL = "CREATE UNIQUE INDEX IF NOT EXISTS unique_tag_name ON tag(name);"


def count_duplicates(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE tag(id INTEGER PRIMARY KEY, name TEXT UNIQUE)")
    if is_control:
        fleet.publish_migration(CONTROL_SQL)
    else:
        fleet.check_migration_refused("DROP INDEX IF EXISTS unique_tag_name;", "without IF EXISTS")
    fleet.execute_sql(HEADQUARTERS, "INSERT OR IGNORE INTO tag VALUES (1, 'a'), (2, 'a')")
    check_equal(fleet.query_rows(HEADQUARTERS, "SELECT count(*) FROM tag"), [(1,)], "row count of tag")


run_scenario(count_duplicates)
