#!/usr/bin/env python3
"""OPS-11: headquarters has drift and has never made an edit of its own. repair must undo the drift."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, HEADQUARTERS, check_true, run_scenario
from support.recovery import JOB_SQL


def repair_headquarters(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SQL)
    fleet.publish_migration("ALTER TABLE job ADD COLUMN urgency INTEGER;")
    if is_control:
        fleet.execute_sql(HEADQUARTERS, "UPDATE job SET price = 11 WHERE id = 1")
    fleet.execute_sql(HEADQUARTERS, "ALTER TABLE job ADD COLUMN note TEXT")
    result = fleet.run_command("repair", HEADQUARTERS, expected_code=None)
    check_true(result.returncode == 0, f"repair fails: {result.stderr}")


run_scenario(repair_headquarters)
