#!/usr/bin/env python3
"""SCHEMA-5: a refilled table without AUTOINCREMENT that 0.2.0 adopted starts at key 1.

Trigger: headquarters has inserted a row, so the added keyword has a counter. In the control a laptop inserts it.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.migrations import query_plain_sqlite
from fleet import HEADQUARTERS, LAUNCHER, Fleet, get_previous_launcher, run_scenario

SCHEMA_SQL = "CREATE TABLE state(id INTEGER PRIMARY KEY, name TEXT)"
EDIT_SQL = "INSERT INTO state VALUES (1, 'paused')"
REFILL_SQL = "DELETE FROM state; INSERT INTO state(name) VALUES ('Open');"
KEY_QUERY = "SELECT id FROM state"


def refill_table_with_counter(fleet: Fleet, is_control: bool) -> None:
    fleet.launcher = get_previous_launcher("0.2.0")
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.kill_server(HEADQUARTERS)
    fleet.launcher = LAUNCHER
    fleet.start_server(HEADQUARTERS)
    fleet.add_devices("laptop")
    fleet.execute_sql("laptop" if is_control else HEADQUARTERS, EDIT_SQL)
    fleet.sync_all()
    fleet.publish_with_key_policy(REFILL_SQL, "REUSE ON state")
    fleet.sync_all()
    fleet.check_all_devices(KEY_QUERY, query_plain_sqlite([SCHEMA_SQL, EDIT_SQL, REFILL_SQL], KEY_QUERY))


run_scenario(refill_table_with_counter)
