#!/usr/bin/env python3
"""B9: a late DELETE does not remove another row that a migration has given its key.

Trigger: version 2 reseeds a table, and all sites sync. Later the application deletes the table's last row, and version
3 inserts a row without a key. An offline laptop deletes the application's row too. In the control version 2
updates the row instead.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import HEADQUARTERS, Fleet, run_scenario


def insert_after_earlier_reseeding(fleet: Fleet, is_control: bool, other_rows_sql: str = "") -> None:
    fleet.start_headquarters(
        "CREATE TABLE part(id INTEGER PRIMARY KEY, name TEXT); INSERT INTO part VALUES (1, 'nut')" + other_rows_sql
    )
    fleet.add_devices("laptop")
    reseeding_sql = (
        "PRAGMA syncline_keys = 'REUSE ON part'; DELETE FROM part; INSERT INTO part(name) VALUES ('washer');"
    )
    fleet.publish_migration("UPDATE part SET name = 'washer';" if is_control else reseeding_sql)
    fleet.sync_all()
    fleet.execute_sql(HEADQUARTERS, "DELETE FROM part WHERE name = 'washer'")
    fleet.publish_with_key_policy("INSERT INTO part(name) VALUES ('boiler');", "CONTINUE ON part")
    fleet.execute_sql("laptop", "DELETE FROM part WHERE name = 'washer'")
    fleet.sync_all()
    fleet.check_all_devices("SELECT name FROM part", [("boiler",)])


if __name__ == "__main__":
    run_scenario(insert_after_earlier_reseeding)
