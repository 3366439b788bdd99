#!/usr/bin/env python3
"""OPS-10, OPS-11: a client drops a parent table and then its child. No other site may lose the child rows."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, run_scenario
from support.recovery import JOB_SQL, LINE_SQL


def drop_parent_and_child(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SQL + LINE_SQL)
    fleet.add_devices("a", "b")
    fleet.execute_sql("a", "PRAGMA foreign_keys = ON; DROP TABLE job")
    if not is_control:
        fleet.execute_sql("a", "DROP TABLE line")
    fleet.run_command("repair", "a", expected_code=1)
    fleet.sync_all()
    fleet.check_all_devices("SELECT id FROM line", [(1,), (2,)])


run_scenario(drop_parent_and_child)
