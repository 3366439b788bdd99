#!/usr/bin/env python3
"""X4, B6: after a restore of headquarters, `partition add` lets a laptop with a full copy write the partition.

The only depot is restored from a backup that precedes `partition add westland`, and the operator repeats that command.
Trigger: a subscribed laptop has returned its subscription to `westland` before. In the control it syncs afterwards.
"""

import shutil
import sqlite3
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario
from support.partitions import start_regional_fleet


def add_partition(fleet: Fleet) -> None:
    subprocess.run([fleet.launcher, "partition", "add", fleet.root / "hq", "westland"], check=True)


def repeat_partition_add(fleet: Fleet, is_control: bool) -> None:
    start_regional_fleet(fleet, van="northland")
    fleet.run_command("join", "van", "--credentials", fleet.root / "van.credentials")
    fleet.add_devices("office")
    backup_file = fleet.root / "hq.backup"
    fleet.run_command("backup", "hq", backup_file)
    add_partition(fleet)
    fleet.run_command("subscribe", "hq", "van", "westland")
    fleet.sync_device("van")
    fleet.execute_sql("van", "INSERT INTO job VALUES ('westland', 1, 'new')")
    fleet.sync_device("van")

    fleet.kill_server("hq")
    shutil.rmtree(fleet.root / "hq")
    fleet.run_command("restore", "hq", backup_file)
    fleet.start_server("hq")
    if is_control:
        add_partition(fleet)
    for _ in range(2):
        fleet.sync_device("van")
    add_partition(fleet)
    fleet.sync_all()
    try:
        fleet.execute_sql("office", "INSERT INTO job VALUES ('westland', 2, 'new')")
        error_message = None
    except sqlite3.Error as error:
        error_message = str(error)
    check_equal(error_message, None, "the error of an INSERT in westland on office")


run_scenario(repeat_partition_add)
