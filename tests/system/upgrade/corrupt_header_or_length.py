#!/usr/bin/env python3
"""OPS-7, UPGRADE-1: data.db of release 0.2.0 is truncated or has an invalid header. The upgraded site must sync again,
and send or report its unsent edit."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, HEADQUARTERS, LAUNCHER, check_true, get_previous_launcher, run_scenario
from support.recovery import JOB_SQL, stop_server


def replace_unreadable_files(fleet: Fleet, is_control: bool) -> None:
    fleet.launcher = get_previous_launcher("0.2.0")
    fleet.start_headquarters(JOB_SQL)
    fleet.add_devices("truncated", "zeroed")
    fleet.execute_sql("truncated", "UPDATE job SET price = 11; CREATE TABLE local_photo AS SELECT zeroblob(2000000)")
    fleet.execute_sql("zeroed", "UPDATE job SET state = 'unsent'")
    stop_server(fleet, HEADQUARTERS)
    fleet.launcher = LAUNCHER
    fleet.start_server(HEADQUARTERS)
    if not is_control:
        with open(fleet.root / "truncated/data.db", "r+b") as database_file:
            database_file.truncate(database_file.seek(-500_000, 2))
        with open(fleet.root / "zeroed/data.db", "r+b") as database_file:
            database_file.write(bytes(200))
        for site, loss in ("truncated", "the unreadable rows of local_photo"), ("zeroed", "the unsent edits"):
            errors = fleet.run_command("sync", site).stderr
            check_true(f"not kept: {loss}" in errors, f"sync of {site} does not report {loss}: {errors}")
    fleet.sync_all()
    fleet.check_all_devices("SELECT DISTINCT price FROM job", [(11,)])


run_scenario(replace_unreadable_files)
