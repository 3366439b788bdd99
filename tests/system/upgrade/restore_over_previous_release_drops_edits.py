#!/usr/bin/env python3
"""OPS-3, UPGRADE-1: 'restore' over a stopped copy keeps its unsent edits, also as the first command of a new release.

Trigger: the intact directory still has the format of 0.1.0. The control converts it with 'status' first.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, HEADQUARTERS, LAUNCHER, get_previous_launcher, run_scenario
from support.recovery import JOB_SQL, stop_server


def restore_after_upgrade(fleet: Fleet, is_control: bool) -> None:
    fleet.launcher = get_previous_launcher("0.1.0")
    fleet.start_headquarters(JOB_SQL)
    fleet.add_devices("laptop")
    fleet.run_command("backup", "laptop", fleet.root / "laptop.backup")
    fleet.execute_sql("laptop", "UPDATE job SET price = 99 WHERE id = 1")
    stop_server(fleet, HEADQUARTERS)
    fleet.launcher = LAUNCHER
    fleet.start_server(HEADQUARTERS)
    if is_control:
        fleet.run_command("status", "laptop")
    fleet.run_command("restore", "laptop", fleet.root / "laptop.backup")
    fleet.sync_all()
    fleet.check_all_devices("SELECT price FROM job WHERE id = 1", [(99,)])


run_scenario(restore_after_upgrade)
