#!/usr/bin/env python3
"""B9, QUARANTINE-1: a site on an older version must not apply a newer edit to a different row.

Trigger: one file renumbers the keys and then rebuilds the table. With `--two-files`, one file deletes the rows and the
next inserts them with other keys. The control rebuilds first and renumbers afterwards.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_true, run_scenario

COLUMNS_SQL = "position INTEGER PRIMARY KEY, title TEXT, is_done INTEGER"
RENUMBER_SQL = "PRAGMA syncline_keys = 'REUSE ON step'; UPDATE step SET position = position - 1;"
REBUILD_SQL = f"""
CREATE TABLE new_step({COLUMNS_SQL}, CHECK(is_done IN (0, 1)));
INSERT INTO new_step SELECT * FROM step;
DROP TABLE step;
ALTER TABLE new_step RENAME TO step;
"""


def edit_reused_key(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(
        f"CREATE TABLE step({COLUMNS_SQL}); INSERT INTO step VALUES (1, 'clean', 0), (2, 'test', 0)"
    )
    fleet.add_devices("migrated", "pinned")
    fleet.run_command("pin", "pinned", 1)
    if is_control:
        fleet.publish_migration(REBUILD_SQL + RENUMBER_SQL)
    elif "--two-files" in sys.argv:
        fleet.publish_migration("DELETE FROM step;")
        fleet.publish_migration("INSERT INTO step VALUES (1, 'test', 0), (2, 'clean', 0);")
    else:
        fleet.publish_migration(RENUMBER_SQL + REBUILD_SQL)
    fleet.sync_device("migrated")
    fleet.execute_sql("migrated", "UPDATE step SET is_done = 1 WHERE title = 'test'")
    fleet.sync_all()
    done_rows = fleet.query_rows("pinned", "SELECT title FROM step WHERE is_done")
    check_true(done_rows in ([], [("test",)]), f"site=pinned shows is_done=1 for {done_rows}")


run_scenario(edit_reused_key)
