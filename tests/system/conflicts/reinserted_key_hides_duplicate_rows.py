#!/usr/bin/env python3
"""CONFLICT-1: two sites delete the same rows and insert others, and the table has both sets. Both list duplicate_rows.

Trigger: one site's new set uses only keys that its DELETE has just removed. In the control, it uses a new key.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.clocks import run_sync
from fleet import Fleet, run_scenario

SCHEMA_SQL = """
CREATE TABLE split(job_id INT, account TEXT, percent INT, PRIMARY KEY(job_id, account));
"""


def replace_splits(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("a", "b")
    fleet.execute_sql("a", "INSERT INTO split VALUES (1, 'sales', 50), (1, 'support', 50)")
    run_sync(fleet, "a")
    run_sync(fleet, "b")
    for site, account in ("a", "legal"), ("b", "travel" if is_control else "sales"):
        fleet.execute_sql(
            site, f"BEGIN; DELETE FROM split WHERE job_id = 1; INSERT INTO split VALUES (1, '{account}', 100); COMMIT"
        )
    fleet.sync_all()
    fleet.check_all_devices("SELECT count(*), sum(percent) FROM split", [(2, 200)])
    fleet.check_all_devices("SELECT count(*) > 0 FROM syncline_conflict_hints WHERE kind = 'duplicate_rows'", [(1,)])


run_scenario(replace_splits)
