#!/usr/bin/env python3
"""B2, QUARANTINE-5: two sites that are pinned at one version apply each other's edits.

Trigger: one deletes a row that the other updates offline, and a migration that neither applies inserts that key.
In the control, the migration inserts another key.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.clocks import JOB_SCHEMA_SQL, NOTE_SQL
from fleet import Fleet, check_equal, run_scenario

PART_SCHEMA_SQL = "CREATE TABLE part(id INTEGER PRIMARY KEY, price INT); INSERT INTO part VALUES (1, 10);"


def update_deleted_row(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SCHEMA_SQL + PART_SCHEMA_SQL)
    fleet.add_devices("writer", "reader")
    for site in fleet.devices:
        fleet.run_command("pin", site, 1)
    fleet.execute_sql("reader", "DELETE FROM part WHERE id = 1")
    fleet.sync_device("reader")
    fleet.publish_migration(f"INSERT OR REPLACE INTO part VALUES ({2 if is_control else 1}, 20);")
    fleet.execute_sql("writer", "UPDATE part SET price = 11 WHERE id = 1")
    fleet.sync_all()
    fleet.execute_sql("writer", "UPDATE job SET note = 'done' WHERE id = 1")
    fleet.sync_all()
    quarantine = fleet.query_rows("reader", "SELECT * FROM syncline_quarantine")
    check_equal(fleet.query_rows("reader", NOTE_SQL), [("done",)], f"reader's note (quarantine={quarantine})")


run_scenario(update_deleted_row)
