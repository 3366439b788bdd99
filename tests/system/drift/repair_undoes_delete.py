#!/usr/bin/env python3
"""P1, OPS-11: a user empties a child table, and a column is added to its parent. repair must keep the DELETE."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, run_scenario
from support.recovery import JOB_SQL

REMINDER_SQL = """
CREATE TABLE reminder(id INTEGER PRIMARY KEY, job_id INTEGER REFERENCES job(id) ON DELETE CASCADE);
INSERT INTO reminder VALUES (1, 1), (2, 2);
"""


def repair_added_column(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SQL + REMINDER_SQL)
    fleet.add_devices("a", "b")
    fleet.execute_sql("a", "DELETE FROM reminder")
    if not is_control:
        fleet.execute_sql("a", "ALTER TABLE job ADD COLUMN note TEXT")  # Drops no table, so nothing cascades.
    fleet.run_command("repair", "a")
    fleet.sync_all()
    fleet.check_all_devices("SELECT * FROM reminder", [])


run_scenario(repair_added_column)
