#!/usr/bin/env python3
"""OPS-11: a rebuild omits a column, which is added again with another default. repair must restore its values."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, run_scenario
from support.recovery import JOB_SQL

REBUILD_SQL = """
PRAGMA legacy_alter_table = ON;
CREATE TABLE new_job(id INTEGER PRIMARY KEY, state TEXT);
INSERT INTO new_job SELECT id, state FROM job;
DROP TABLE job;
ALTER TABLE new_job RENAME TO job;
"""


def repair_added_column(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SQL)
    fleet.add_devices("a", "b")
    fleet.execute_sql("a", REBUILD_SQL)
    fleet.execute_sql("a", "ALTER TABLE job ADD price INTEGER" + ("" if is_control else " NOT NULL DEFAULT -1"))
    print("repair:", fleet.run_command("repair", "a", expected_code=None).returncode)
    fleet.sync_all()
    fleet.check_all_devices("SELECT price FROM job", [(10,), (20,)])


run_scenario(repair_added_column)
