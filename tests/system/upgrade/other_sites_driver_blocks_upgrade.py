#!/usr/bin/env python3
"""U1: a plain client can stay connected to a site during its upgrade.

Trigger: the same process has the previous release's driver open on another site.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, LAUNCHER, SetupError, check_equal, get_previous_launcher, run_scenario
from support.sync_processes import JOB_SQL
from support.recovery import start_driver_client


def upgrade_beside_plain_connection(fleet: Fleet, is_control: bool) -> None:
    fleet.launcher = get_previous_launcher("0.5.0")
    fleet.start_headquarters(JOB_SQL)
    fleet.add_devices("a", "b")
    with start_driver_client(fleet, "b", fleet.launcher) as client:
        statements = ["UPDATE job SET price = 11"] + [f"ATTACH '{fleet.root}/a/data.db' AS other"] * (not is_control)
        for sql in statements:
            client.stdin.write(sql + "\n")
            if (reply := client.stdout.readline()) != "ok\n":
                raise SetupError(f"{sql=} failed: {reply}")
        fleet.launcher = LAUNCHER
        result = fleet.run_command("status", "a", expected_code=None)
    check_equal(result.returncode, 0, f"exit code of the first command ({result.stderr})")


run_scenario(upgrade_beside_plain_connection)
