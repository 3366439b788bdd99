#!/usr/bin/env python3
"""OPS-11: a table is renamed, and the application's CREATE TABLE IF NOT EXISTS runs. repair must delete no row."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, run_scenario
from support.recovery import JOB_SQL


def repair_renamed_table(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SQL)
    fleet.join_site("a", "device")
    fleet.add_devices("b")
    fleet.execute_sql("a", "ALTER TABLE job RENAME TO job_old")
    if not is_control:
        fleet.execute_sql("a", "CREATE TABLE IF NOT EXISTS job(id INTEGER PRIMARY KEY, state TEXT, price INTEGER)")
    fleet.run_command("repair", "a")
    fleet.run_command("sync", "a", expected_code=None)
    fleet.sync_all()
    fleet.check_all_devices("SELECT id FROM job", [(1,), (2,)])


run_scenario(repair_renamed_table)
