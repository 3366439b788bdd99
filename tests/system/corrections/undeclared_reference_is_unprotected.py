#!/usr/bin/env python3
"""L4, P12: a correction keeps a row that the new schema refers to.

Trigger: the reference has no declared foreign key.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario
from support.sync_processes import JOB_SQL
from support.migrations import wait_for_corrections


def refer_to_cancelled_job(fleet: Fleet, is_control: bool) -> None:
    reference_sql = "REFERENCES job" if is_control else ""
    fleet.start_headquarters(JOB_SQL + f"CREATE TABLE visit(id INTEGER PRIMARY KEY, job_id INTEGER {reference_sql});")
    fleet.add_devices("ana", "ben")
    fleet.execute_sql("ana", "UPDATE job SET state = 'cancelled' WHERE id = 1")
    fleet.publish_migration("DELETE FROM job WHERE state = 'cancelled'")
    fleet.sync_device("ben")
    fleet.execute_sql("ben", "INSERT INTO visit VALUES (1, 1)")
    fleet.sync_device("ben")
    fleet.sync_device("ana")
    wait_for_corrections(fleet, "ana")
    fleet.sync_all()
    check_equal(fleet.query_rows("ben", "SELECT id FROM job WHERE id = 1"), [(1,)], "the job of Ben's visit")


run_scenario(refer_to_cancelled_job)
