#!/usr/bin/env python3
"""OPS-11, MERGE-7: after repair has removed an added column, a valid DELETE of a child and its parent must succeed."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_true, run_scenario
from support.recovery import JOB_SQL

LINE_SQL = (
    "CREATE TABLE line(id INTEGER PRIMARY KEY, job_id INTEGER REFERENCES job(id)); INSERT INTO line VALUES (1, 1);"
)


def delete_after_repair(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SQL + LINE_SQL)
    fleet.add_devices("a")
    if not is_control:
        fleet.execute_sql("a", "ALTER TABLE line ADD COLUMN note TEXT")
    fleet.run_command("repair", "a")
    result = fleet.run_command("sql", "a", "DELETE FROM line; DELETE FROM job WHERE id = 1", expected_code=None)
    check_true(result.returncode == 0, f"the DELETE fails: {result.stderr}")


run_scenario(delete_after_repair)
