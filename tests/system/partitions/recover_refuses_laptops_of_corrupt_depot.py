#!/usr/bin/env python3
"""X3, X4, P7: `snapshot` and `recover` replace the corrupt data.db of a fleet's only depot, as the runbook says.

Two laptops together hold every partition, and `recover` runs with the snapshot of each, as docs/partitions.md says.
In the control the first laptop holds all partitions.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario
from support.partitions import get_jobs, start_regional_fleet
from support.sync_processes import corrupt_table, stop_server

LAPTOPS = ("north", "south")


def recover_corrupt_depot(fleet: Fleet, is_control: bool) -> None:
    start_regional_fleet(fleet, north="northland eastland", south="southland")
    if is_control:
        fleet.run_command("subscribe", "hq", "north", "--all")
    for site in LAPTOPS:
        fleet.run_command("join", site, "--credentials", fleet.root / f"{site}.credentials")
        fleet.execute_sql(site, "UPDATE job SET state = 'done'")
        fleet.sync_device(site)
    stop_server(fleet, "hq")
    corrupt_table(fleet, "hq", "part")
    fleet.run_command("backup", "hq", fleet.root / "hq.backup", expected_code=1)  # It finds the corruption.
    for site in LAPTOPS:
        fleet.run_command("snapshot", site, fleet.root / f"{site}.snapshot")
        result = fleet.run_command("recover", "hq", fleet.root / f"{site}.snapshot", expected_code=None)
        check_equal(result.returncode, 0, f"exit code of recover with the snapshot of {site} ({result.stderr})")
    check_equal(get_jobs(fleet, "hq"), {"eastland": "done", "northland": "done", "southland": "done"}, "jobs of hq")


run_scenario(recover_corrupt_depot)
