#!/usr/bin/env python3
"""U3, H1: a subscribed laptop joins from, and recovers from, a depot's snapshot file of release 0.4.0.

Trigger: headquarters is still on 0.4.0 when it writes the file. In the control it is upgraded first.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.clocks import stop_server
from support.partitions import get_jobs, start_regional_fleet
from fleet import HEADQUARTERS, LAUNCHER, Fleet, check_equal, get_previous_launcher, run_scenario


def load_previous_snapshot(fleet: Fleet, is_control: bool) -> None:
    snapshot_file = fleet.root / "hq.snapshot"
    fleet.launcher = get_previous_launcher("0.4.0")
    start_regional_fleet(fleet, joining="northland", existing="northland")
    fleet.run_command("join", "existing", "--credentials", fleet.root / "existing.credentials")
    fleet.execute_sql(HEADQUARTERS, "UPDATE job SET state = 'done'")
    if is_control:
        stop_server(fleet, HEADQUARTERS)
        fleet.launcher = LAUNCHER
        fleet.start_server(HEADQUARTERS)
    fleet.run_command("snapshot", HEADQUARTERS, snapshot_file)

    fleet.launcher = LAUNCHER
    join_arguments = "--credentials", fleet.root / "joining.credentials", "--snapshot", snapshot_file
    results = {
        "join": fleet.run_command("join", "joining", *join_arguments, expected_code=None),
        "recover": fleet.run_command("recover", "existing", snapshot_file, expected_code=None),
    }
    errors = {command: result.stderr.strip() for command, result in results.items() if result.returncode != 0}
    check_equal(errors, {}, "the errors of the commands that read the snapshot file")
    for site in "joining", "existing":
        check_equal(get_jobs(fleet, site), {"northland": "done"}, f"the jobs at {site=}")


run_scenario(load_previous_snapshot)
