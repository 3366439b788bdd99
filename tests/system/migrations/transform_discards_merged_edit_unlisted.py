#!/usr/bin/env python3
"""A late value that a transform replaces is listed for its author and at headquarters, in any sync order (L2, P9).

Trigger: the file sets the hours of cancelled jobs to 0. Ana records 8 hours and Carl cancels the job, both on
version 1. With --carl-first, Carl syncs before Ana. In the control Ana cancels the job herself.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.migrations import list_dropped_values
from fleet import HEADQUARTERS, Fleet, check_equal, run_scenario

SCHEMA_SQL = """
CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT, hours INTEGER);
INSERT INTO job VALUES (1, 'open', 1);
"""


def cancel_job_with_late_hours(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("ana", "carl")
    fleet.execute_sql("ana", "UPDATE job SET hours = 8")
    fleet.execute_sql("ana" if is_control else "carl", "UPDATE job SET state = 'cancelled'")
    fleet.publish_migration("UPDATE job SET hours = 0 WHERE state = 'cancelled'")
    for site in ("carl", "ana") if "--carl-first" in sys.argv else ("ana", "carl"):
        fleet.sync_device(site)
    fleet.sync_all()
    fleet.check_all_devices("SELECT state, hours FROM job", [("cancelled", 0)])
    listed_values = {s: [entry["values"] for entry in list_dropped_values(fleet, s)] for s in (HEADQUARTERS, "ana")}
    check_equal(listed_values, {HEADQUARTERS: [{"hours": 8}], "ana": [{"hours": 8}]}, "listed values")


run_scenario(cancel_job_with_late_hours)
