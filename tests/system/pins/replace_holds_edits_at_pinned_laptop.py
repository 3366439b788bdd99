#!/usr/bin/env python3
"""A pinned laptop applies a newer edit if it has the edit's row and columns (N1, M6 of release 0.4.0).

Trigger: Ana, on version 2, saves an existing job with INSERT OR REPLACE and a value for the new column. Headquarters
then updates an old column of that job, and a row of another table. In the control Ana saves the same values by UPDATE.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario, wait_until

SCHEMA_SQL = """
CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT);
CREATE TABLE part(id INTEGER PRIMARY KEY, price INTEGER);
INSERT INTO job VALUES (1, 'new'); INSERT INTO part VALUES (1, 10);
"""
QUERY = "SELECT state, price FROM job, part"


def update_replaced_row(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("ana", "pinned")
    fleet.run_command("pin", "pinned", 1)
    fleet.publish_migration("ALTER TABLE job ADD COLUMN priority INTEGER;")
    fleet.sync_device("ana")
    fleet.execute_sql(
        "ana", "UPDATE job SET priority = 5" if is_control else "INSERT OR REPLACE INTO job VALUES (1, 'new', 5)"
    )
    fleet.sync_device("ana")
    wait_until(lambda: fleet.query_rows("hq", "SELECT priority FROM job") == [(5,)], "hq has Ana's edit")
    fleet.execute_sql("hq", "UPDATE job SET state = 'cancelled'")
    fleet.execute_sql("hq", "UPDATE part SET price = 20")
    time.sleep(2)
    for _ in range(2):
        fleet.run_command("sync", "pinned", expected_code=None)
    print(fleet.run_command("quarantine", "pinned").stdout)
    check_equal(fleet.query_rows("pinned", QUERY), [("cancelled", 20)], "headquarters' edits at site=pinned")


run_scenario(update_replaced_row)
