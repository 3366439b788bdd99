#!/usr/bin/env python3
"""UPGRADE-1: a command of the new release must refuse while a JDBC connection of an earlier release is open."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, LAUNCHER, SetupError, check_equal, get_previous_launcher, run_scenario
from support.recovery import JOB_SQL, start_driver_client


def upgrade_beside_connection(fleet: Fleet, release: str, is_control: bool) -> None:
    fleet.launcher = get_previous_launcher(release)
    try:
        fleet.start_headquarters(JOB_SQL)
        fleet.add_devices("a")
    finally:
        for site in list(fleet.servers):
            fleet.kill_server(site)
    with start_driver_client(fleet, "a", fleet.launcher) as client:
        client.stdin.write("UPDATE job SET price = 11 WHERE id = 1\n")
        if client.stdout.readline() != "ok\n":
            raise SetupError("the UPDATE through the previous driver failed")
        if is_control:
            client.communicate()
        fleet.launcher = LAUNCHER
        result = fleet.run_command("status", "a", expected_code=None)
    check_equal(result.returncode, 0 if is_control else 1, f"exit code of the first command after {release}")


def upgrade_each_release(fleet: Fleet, is_control: bool) -> None:
    for release in ("0.3.0", "0.4.0", "0.5.0"):
        (fleet.root / release).mkdir()
        upgrade_beside_connection(Fleet(fleet.root / release), release, is_control)


run_scenario(upgrade_each_release)
