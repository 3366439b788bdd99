#!/usr/bin/env python3
"""P7, P12, X4: headquarters corrects a late edit after `recover` has replaced its corrupt data.db.

Ben stays offline across a migration, and then adds a job. Trigger: the migration is 13 days old, so Ana, whose snapshot
replaces the file, has collected timestamps. In the control it is 2 days old. The script then follows the runbook's
"Headquarters has lost old timestamps" for each laptop.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import HEADQUARTERS, Fleet, check_equal, run_scenario
from support.migrations import list_dropped_values
from support.recovered_headquarters import follow_runbook, recover_after_migration
from support.sync_processes import JOB_SQL

MIGRATION_SQL = "CREATE TABLE cost(job_id INTEGER PRIMARY KEY, amount); INSERT INTO cost SELECT id, price FROM job;"
JOB_QUERY = "SELECT id, state, amount FROM job LEFT JOIN cost ON job_id = id ORDER BY id"


def correct_late_edit(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SQL)
    fleet.add_devices("ana", "ben")
    fleet.sync_all()
    fleet.publish_migration(MIGRATION_SQL)
    fleet.sync_device("ana")
    fleet.execute_sql("ana", "UPDATE cost SET amount = 21 WHERE job_id = 2")
    clocks = recover_after_migration(fleet, is_collected=not is_control)
    clocks.execute_sql("ben", "INSERT INTO job VALUES (3, 'late', 30); UPDATE job SET price = 22 WHERE id = 2")

    check_equal(follow_runbook(fleet), [(0, 2), (0, 2)], "the exit code of sync and the schema version of ben and ana")
    for site in HEADQUARTERS, "ben", "ana":
        expected_rows = [(1, "day 1", 10), (2, "new", 21), (3, "late", 30)]
        check_equal(fleet.query_rows(site, JOB_QUERY), expected_rows, f"jobs and costs at {site=}")
    listed_values = [entry["values"] for entry in list_dropped_values(fleet, HEADQUARTERS)]
    # A review in the background lists the late price 22, which has lost to the amount 21.
    check_equal([values for values in listed_values if values != {"price": 22}], [], "other listed values at site=hq")


run_scenario(correct_late_edit)
