#!/usr/bin/env python3
"""CONFLICT-1: duplicate_rows means that the table has both sites' sets of rows.

Trigger: two sites remove the same child row by deleting all children and inserting the remaining one again.
The table has that one row. In the control, they delete only the removed row.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.clocks import run_sync
from fleet import Fleet, run_scenario

SAVE_SQL = "BEGIN; DELETE FROM tag WHERE job_id = 1; INSERT INTO tag VALUES (1, 'roof', 1); COMMIT"


def remove_same_tag(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE tag(job_id INT, name TEXT, rank INT, PRIMARY KEY(job_id, name))")
    fleet.add_devices("a", "b")
    fleet.execute_sql("a", "INSERT INTO tag VALUES (1, 'roof', 1), (1, 'urgent', 2)")
    for site in fleet.devices:
        run_sync(fleet, site)
    for site in fleet.devices:
        fleet.execute_sql(site, "DELETE FROM tag WHERE name = 'urgent'" if is_control else SAVE_SQL)
    fleet.sync_all()
    fleet.check_all_devices("SELECT name FROM tag", [("roof",)])
    fleet.check_all_devices("SELECT row_key FROM syncline_conflicts WHERE kind = 'duplicate_rows'", [])


run_scenario(remove_same_tag)
