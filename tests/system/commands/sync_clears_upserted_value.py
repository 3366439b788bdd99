#!/usr/bin/env python3
"""OPS-10, P1: a column is renamed and added again after an unsent upsert. sync must not send the new column's NULL."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, run_scenario
from support.recovery import JOB_SQL


def sync_replaced_column(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SQL)
    fleet.add_devices("a", "b")
    upsert_sql = "INSERT INTO job VALUES (1, 'new', 11) ON CONFLICT DO UPDATE SET price = excluded.price"
    fleet.execute_sql("a", "UPDATE job SET price = 11 WHERE id = 1" if is_control else upsert_sql)
    fleet.execute_sql("a", "ALTER TABLE job RENAME price TO old_price; ALTER TABLE job ADD price INTEGER")
    fleet.run_command("sync", "a", expected_code=1)
    fleet.run_command("repair", "a")
    fleet.sync_all()
    fleet.check_all_devices("SELECT price FROM job", [(11,), (20,)])


run_scenario(sync_replaced_column)
