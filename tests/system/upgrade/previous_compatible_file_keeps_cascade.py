#!/usr/bin/env python3
"""N3: an old application's REPLACE deletes no row of a table that a compatible file of release 0.4.0 has added.

Trigger: that table has ON DELETE CASCADE. The control saves with UPDATE.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, LAUNCHER, check_equal, get_previous_launcher, run_scenario, wait_until
from support.sync_processes import JOB_SQL, try_sync


def replace_parent_row(fleet: Fleet, is_control: bool) -> None:
    fleet.launcher = get_previous_launcher("0.4.0")
    fleet.start_headquarters(JOB_SQL)
    fleet.add_devices("old")
    fleet.run_command("pin", "old", 1)
    fleet.publish_migration(
        """PRAGMA syncline_compatible_from = 1;
        CREATE TABLE signature(id INTEGER PRIMARY KEY, job_id INTEGER REFERENCES job ON DELETE CASCADE);"""
    )
    fleet.execute_sql("hq", "INSERT INTO signature VALUES (1, 1)")
    query = "SELECT * FROM signature"
    wait_until(lambda: try_sync(fleet, "old").returncode == 0 and fleet.query_rows("old", query), "old has the row")
    fleet.launcher = LAUNCHER
    fleet.run_command("sql", "old", "UPDATE job SET price = 1" if is_control else "REPLACE INTO job VALUES (1, 'x', 1)")
    check_equal(fleet.query_rows("old", query), [(1, 1)], "signatures")


run_scenario(replace_parent_row)
