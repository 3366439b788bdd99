#!/usr/bin/env python3
"""P7, X4: a late edit merges after `recover` has replaced data.db of headquarters, 13 days after a corrected migration.

Trigger: headquarters has also lost log.db, so nothing can advance the snapshot of the edit's author. In the control it
keeps its log.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import HEADQUARTERS, Fleet, check_equal, run_scenario
from support.recovered_headquarters import recover_after_migration, recover_from_laptop
from support.sync_processes import JOB_SQL, try_sync

MIGRATION_SQL = "CREATE TABLE cost(job_id INTEGER PRIMARY KEY, amount); INSERT INTO cost SELECT id, price FROM job;"


def merge_late_edit(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SQL)
    fleet.add_devices("ana", "ben")
    fleet.sync_all()
    fleet.publish_migration(MIGRATION_SQL)
    clocks = recover_after_migration(fleet, is_collected=True, loses_log=not is_control)
    clocks.execute_sql("ben", "INSERT INTO job VALUES (3, 'late', 30)")
    try_sync(fleet, "ben")
    recover_from_laptop(fleet, "ben")
    check_equal(fleet.query_rows(HEADQUARTERS, "SELECT state FROM job WHERE id = 3"), [("late",)], "job 3 at site=hq")


run_scenario(merge_late_edit)
