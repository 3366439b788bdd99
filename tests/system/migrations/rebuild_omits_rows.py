#!/usr/bin/env python3
"""OPS-11, P1: a manual rebuild omits the rows that violate a new constraint. repair must not delete them elsewhere."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario
from support.recovery import JOB_SQL

REBUILD_SQL = """
PRAGMA legacy_alter_table = ON;
BEGIN;
CREATE TABLE new_job(id INTEGER PRIMARY KEY, state TEXT, price INTEGER CHECK (price > {min_price}));
INSERT OR IGNORE INTO new_job SELECT * FROM job;
DROP TABLE job;
ALTER TABLE new_job RENAME TO job;
COMMIT;
"""


def rebuild_with_constraint(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SQL)
    fleet.add_devices("a", "b")
    fleet.execute_sql("a", REBUILD_SQL.format(min_price=0 if is_control else 10))
    result = fleet.run_command("repair", "a", expected_code=None)
    fleet.sync_all()
    fleet.check_all_devices("SELECT id FROM job", [(1,), (2,)])
    check_equal(result.returncode, 0 if is_control else 1, "exit code of repair")


run_scenario(rebuild_with_constraint)
