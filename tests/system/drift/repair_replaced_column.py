#!/usr/bin/env python3
"""OPS-11: a client renames a column and adds one with the old name. repair must not erase its values on other sites."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, run_scenario
from support.recovery import JOB_SQL


def repair_replaced_column(fleet: Fleet, is_control: bool) -> None:
    added_name = "new_price" if is_control else "price"
    fleet.start_headquarters(JOB_SQL)
    fleet.add_devices("a", "b")
    fleet.execute_sql("a", f"ALTER TABLE job RENAME price TO old_price; ALTER TABLE job ADD {added_name} REAL")
    fleet.run_command("repair", "a")
    fleet.sync_all()
    fleet.check_all_devices("SELECT price FROM job", [(10,), (20,)])


run_scenario(repair_replaced_column)
