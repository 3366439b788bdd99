#!/usr/bin/env python3
"""B9: a late DELETE does not remove another row that a migration has given its key.

Trigger: the application deletes one row, a migration deletes the other with WHERE, and a later migration inserts a row
without a key. An offline laptop deletes the application's row too. In the control the migration deletes first.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import HEADQUARTERS, Fleet, run_scenario


def insert_after_last_delete(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(
        "CREATE TABLE part(id INTEGER PRIMARY KEY, name TEXT); INSERT INTO part VALUES (1, 'washer'), (2, 'nut');"
    )
    fleet.add_devices("laptop")
    application_sql = "DELETE FROM part WHERE name = 'washer'"
    if not is_control:
        fleet.execute_sql(HEADQUARTERS, application_sql)
    fleet.publish_migration("DELETE FROM part WHERE name = 'nut';")
    if is_control:
        fleet.execute_sql(HEADQUARTERS, application_sql)
    fleet.publish_with_key_policy("INSERT INTO part(name) VALUES ('boiler');", "CONTINUE ON part")
    fleet.execute_sql("laptop", application_sql)
    fleet.sync_all()
    fleet.check_all_devices("SELECT name FROM part", [("boiler",)])


run_scenario(insert_after_last_delete)
