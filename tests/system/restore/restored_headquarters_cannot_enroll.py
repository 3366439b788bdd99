#!/usr/bin/env python3
"""sites.md: `enroll` needs no network for the first 8,190 sites. The runbook lists no limit on it after a restore.

The fleet's only other depot is down. Trigger: headquarters is restored from a current backup. The control restarts it.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario, wait_until
from support.row_history import create_backup, restore_backup
from support.sync_processes import JOB_SQL, stop_server


def enroll_without_depot(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SQL)
    fleet.add_depot("north")
    wait_until(lambda: "voter" in fleet.run_command("fleet", "hq").stdout, "north votes")
    create_backup(fleet, "hq")
    for depot in "north", "hq":
        stop_server(fleet, depot)
    if not is_control:
        restore_backup(fleet, "hq")
    fleet.start_server("hq")
    arguments = "--role", "device", "--depot", fleet.addresses["hq"], "--output", fleet.root / "laptop.credentials"
    result = fleet.run_command("enroll", "hq", "--name", "laptop", *arguments, expected_code=None)
    check_equal(result.returncode, 0, f"exit code of enroll ({result.stderr})")


run_scenario(enroll_without_depot)
