#!/usr/bin/env python3
"""SCHEMA-5: a migration empties a lookup table and inserts its rows again. They get plain SQLite's keys 1 and 2.

The table is declared without AUTOINCREMENT, and headquarters' application inserted its rows. The control gives the keys explicitly.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, run_scenario


def reseed_lookup_table(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(
        "CREATE TABLE state(id INTEGER PRIMARY KEY, name TEXT); CREATE TABLE job(id INTEGER PRIMARY KEY, state_id INT)"
    )
    fleet.add_devices("a")
    fleet.execute_sql("hq", "INSERT INTO state VALUES (1, 'open'), (2, 'done'); INSERT INTO job VALUES (1, 2)")
    fleet.sync_all()
    rows = "(1, 'Open'), (2, 'Done')" if is_control else "(NULL, 'Open'), (NULL, 'Done')"
    sql = f"DELETE FROM state; INSERT INTO state VALUES {rows};"
    if is_control:
        fleet.publish_migration(sql)
    else:
        fleet.publish_with_key_policy(sql, "REUSE ON state")
    fleet.sync_all()
    fleet.check_all_devices("SELECT name FROM job JOIN state ON state.id = state_id", [("Done",)])


run_scenario(reseed_lookup_table)
