#!/usr/bin/env python3
"""U1: conversion is refused while the previous release's driver has the site open.

Trigger: /proc does not list the application, as on every system but Linux. To get that, the command runs in its own
PID namespace, as in a container. The script needs root and unshare.
"""

import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, LAUNCHER, MissingPrerequisite, SetupError, check_equal, get_previous_launcher, run_scenario
from support.recovery import JOB_SQL, start_driver_client

UNSHARE_COMMAND = ["unshare", "--pid", "--fork", "--mount-proc"]


def upgrade_beside_driver(fleet: Fleet, is_control: bool) -> None:
    if subprocess.run([*UNSHARE_COMMAND, "true"], stderr=subprocess.DEVNULL).returncode != 0:
        raise MissingPrerequisite("cannot create a PID namespace")
    fleet.launcher = get_previous_launcher("0.5.0")
    fleet.start_headquarters(JOB_SQL)
    fleet.add_devices("a")
    with start_driver_client(fleet, "a", fleet.launcher) as client:
        client.stdin.write("UPDATE job SET price = 11\n")
        if (reply := client.stdout.readline()) != "ok\n":
            raise SetupError(f"the UPDATE through the previous driver failed: {reply}")
        command = [*([] if is_control else UNSHARE_COMMAND), LAUNCHER, "status", fleet.root / "a"]
        result = subprocess.run(command, capture_output=True, text=True)
    is_refused = "while an earlier release uses it" in result.stderr
    check_equal((result.returncode, is_refused), (1, True), "the exit code, and whether the upgrade was refused")


run_scenario(upgrade_beside_driver)
