#!/usr/bin/env python3
"""A late value that every site shows is not listed as missed_migration (L2, R2).

Trigger: the file sets the hours of cancelled jobs to 0. Ana records 8 hours for a cancelled job and Carl reopens it,
both on version 1. In the control Ana reopens the job herself.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.migrations import list_dropped_values
from fleet import HEADQUARTERS, Fleet, check_equal, run_scenario

SCHEMA_SQL = """
CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT, hours INTEGER);
INSERT INTO job VALUES (1, 'cancelled', 1);
"""


def reopen_job_with_late_hours(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("ana", "carl")
    fleet.execute_sql("ana", "UPDATE job SET hours = 8")
    fleet.execute_sql("ana" if is_control else "carl", "UPDATE job SET state = 'open'")
    fleet.publish_migration("UPDATE job SET hours = 0 WHERE state = 'cancelled'")
    fleet.sync_device("ana")
    fleet.sync_all()
    fleet.check_all_devices("SELECT state, hours FROM job", [("open", 8)])
    listed_values = {s: [entry["values"] for entry in list_dropped_values(fleet, s)] for s in (HEADQUARTERS, "ana")}
    check_equal(listed_values, {HEADQUARTERS: [], "ana": []}, "listed values")


run_scenario(reopen_job_with_late_hours)
