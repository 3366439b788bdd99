#!/usr/bin/env python3
"""P3, N1: a laptop that stays on its version applies another site's late edit of that version.

Version 2 moves job.state, and headquarters has corrected Ben's late INSERT. Headquarters is down when Ana pushes her
own late edit, so she stays on version 1 and is then pinned to it. Trigger: an edit of another region precedes the
migration, so Ana's migration awaits the end of her pull. In the control that edit is absent.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import HEADQUARTERS, ISOLATED_EXIT_CODE, Fleet, check_equal, run_scenario, wait_until
from support.migrations import wait_for_corrections
from support.partitions import start_regional_fleet

MOVE_SQL = """
CREATE TABLE job_state(region TEXT NOT NULL, id INTEGER NOT NULL, state TEXT, PRIMARY KEY(region, id));
INSERT INTO job_state SELECT region, id, state FROM job WHERE state NOT NULL;
ALTER TABLE job DROP state;
"""
JOB_COUNT_QUERY = "SELECT count(*) FROM job WHERE id = 2"


def pin_during_wait(fleet: Fleet, is_control: bool) -> None:
    start_regional_fleet(fleet, ana="northland", ben="northland", cy="southland")
    for site in "ana", "ben", "cy":
        fleet.run_command("join", site, "--credentials", fleet.root / f"{site}.credentials")
    fleet.add_depot("north")
    if not is_control:
        fleet.execute_sql("cy", "UPDATE job SET state = 'done'")
        fleet.sync_device("cy")
        wait_for_corrections(fleet, "cy")
    fleet.publish_migration(MOVE_SQL)
    fleet.execute_sql("ben", "INSERT INTO job VALUES ('northland', 2, 'urgent')")
    fleet.sync_device("ben")
    wait_until(lambda: fleet.query_rows("north", JOB_COUNT_QUERY) == [(1,)], "north applies the edit of ben", 120)
    fleet.kill_server(HEADQUARTERS)

    fleet.execute_sql("ana", "INSERT INTO job VALUES ('northland', 3, 'new')")
    result = fleet.run_command("sync", "ana", "--depot", fleet.addresses["north"], expected_code=None)
    check_equal(result.returncode in (0, ISOLATED_EXIT_CODE), True, f"the sync of ana is complete: {result}")
    fleet.run_command("pin", "ana", 1)
    fleet.start_server(HEADQUARTERS)
    fleet.sync_device("ana")

    check_equal(fleet.query_rows("ana", JOB_COUNT_QUERY), [(1,)], "count of ben's jobs on the pinned site=ana")


run_scenario(pin_during_wait)
