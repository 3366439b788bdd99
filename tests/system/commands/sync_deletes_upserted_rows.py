#!/usr/bin/env python3
"""OPS-10, P1: a table is dropped and recreated after an unsent upsert. sync must not send a DELETE of that row.

The control uses an UPDATE. With --rename the table is renamed instead of dropped.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, run_scenario
from support.recovery import JOB_SQL

UPSERT_SQL = "INSERT INTO job VALUES (1, 'new', 11) ON CONFLICT DO UPDATE SET price = excluded.price"
UPDATE_SQL = "UPDATE job SET price = 11 WHERE id = 1"
CREATE_SQL = "CREATE TABLE IF NOT EXISTS job(id INTEGER PRIMARY KEY, state TEXT, price INTEGER)"


def sync_recreated_table(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SQL)
    fleet.add_devices("a", "b")
    fleet.execute_sql("a", UPDATE_SQL if is_control else UPSERT_SQL)
    fleet.execute_sql("a", "ALTER TABLE job RENAME TO old_job" if "--rename" in sys.argv else "DROP TABLE job")
    fleet.execute_sql("a", CREATE_SQL)
    fleet.run_command("sync", "a", expected_code=1)
    fleet.run_command("repair", "a")
    fleet.sync_all()
    fleet.check_all_devices("SELECT id, price FROM job", [(1, 11), (2, 20)])


run_scenario(sync_recreated_table)
