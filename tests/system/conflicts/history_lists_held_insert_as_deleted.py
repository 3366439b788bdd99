#!/usr/bin/env python3
"""`history` gives the outcome `pending` for an INSERT that the depot holds (R6).

A pinned depot holds an INSERT that has a newer column. Trigger: a row with that key was deleted earlier.
"""

import json
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import HEADQUARTERS, Fleet, check_equal, run_scenario, wait_until

SCHEMA_SQL = "CREATE TABLE job(id INTEGER PRIMARY KEY, note TEXT); INSERT INTO job VALUES (1, 'first');"


def hold_insert(fleet: Fleet, is_control: bool) -> None:
    job_id = 2 if is_control else 1
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_depot("north")
    fleet.execute_sql(HEADQUARTERS, "DELETE FROM job")
    wait_until(lambda: not fleet.query_rows("north", "SELECT 1 FROM job"), "north merges the DELETE")
    fleet.run_command("pin", "north", 1)
    fleet.publish_migration("ALTER TABLE job ADD state TEXT;")
    fleet.execute_sql(HEADQUARTERS, f"INSERT INTO job VALUES ({job_id}, 'second', 'open')")
    wait_until(lambda: fleet.get_status("north")["quarantined_edit_count"] == 1, "north holds the INSERT")
    writes = json.loads(fleet.run_command("history", "north", "job", job_id, "--json").stdout)["writes"]
    outcomes = [write["outcome"] for write in writes if write["value"] == "second"]
    check_equal(outcomes, ["pending"], "outcome of the held INSERT")


run_scenario(hold_insert)
