#!/usr/bin/env python3
"""P12, R1: a late INSERT whose values all show is no conflict.

A laptop on version 1 inserts the setting 'language'. Version 2 seeds a setting with INSERT OR IGNORE, so the laptop's
row stays, as in plain SQLite. Trigger: the file seeds the same key. In the control it seeds another one.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario
from support.migrations import query_plain_sqlite, wait_for_corrections

SCHEMA_SQL = "CREATE TABLE setting(name TEXT PRIMARY KEY, value TEXT); INSERT INTO setting VALUES ('vat', '19');"
EDIT_SQL = "INSERT INTO setting VALUES ('language', 'fr');"
QUERY = "SELECT * FROM setting ORDER BY name"


def seed_setting(fleet: Fleet, is_control: bool) -> None:
    migration_sql = f"INSERT OR IGNORE INTO setting VALUES ('{'currency' if is_control else 'language'}', 'de');"
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("ana")
    fleet.execute_sql("ana", EDIT_SQL)
    fleet.publish_migration(migration_sql)
    fleet.sync_device("ana")
    wait_for_corrections(fleet, "ana")
    fleet.sync_all()

    fleet.check_all_devices(QUERY, query_plain_sqlite([SCHEMA_SQL, EDIT_SQL, migration_sql], QUERY))
    conflicts = fleet.query_rows("ana", "SELECT kind, row_key, column_name, lost_value FROM syncline_conflicts")
    check_equal(conflicts, [], "the conflicts of site=ana")


run_scenario(seed_setting)
