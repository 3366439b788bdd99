#!/usr/bin/env python3
"""OPS-3, P1: a table is dropped and recreated after an unsent upsert. restore must not delete that row."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, run_scenario
from support.recovery import JOB_SQL

UPSERT_SQL = "INSERT INTO job VALUES (1, 'new', 11) ON CONFLICT DO UPDATE SET price = excluded.price"
UPDATE_SQL = "UPDATE job SET price = 11 WHERE id = 1"
CREATE_SQL = "CREATE TABLE IF NOT EXISTS job(id INTEGER PRIMARY KEY, state TEXT, price INTEGER)"


def restore_recreated_table(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SQL)
    fleet.add_devices("a", "b")
    fleet.run_command("backup", "a", fleet.root / "a.backup")
    fleet.execute_sql("a", UPDATE_SQL if is_control else UPSERT_SQL)
    fleet.execute_sql("a", "DROP TABLE job; " + CREATE_SQL)
    fleet.run_command("restore", "a", fleet.root / "a.backup")
    fleet.sync_all()
    fleet.check_all_devices("SELECT id, price FROM job", [(1, 11), (2, 20)])


run_scenario(restore_recreated_table)
