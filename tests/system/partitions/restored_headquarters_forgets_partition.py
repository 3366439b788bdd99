#!/usr/bin/env python3
"""X4, P7, P12: a restored headquarters can write and correct the rows that it has regained.

The only depot is restored from a backup that precedes `partition add westland`. A laptop returns its subscription to
`westland` and its rows there. The control takes the backup after `partition add`.
"""

import shutil
import sqlite3
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario, wait_until
from support.partitions import get_jobs, start_regional_fleet


def restore_before_added_partition(fleet: Fleet, is_control: bool) -> None:
    start_regional_fleet(fleet, van="northland")
    fleet.run_command("join", "van", "--credentials", fleet.root / "van.credentials")
    backup_file = fleet.root / "hq.backup"
    fleet.run_command("backup", "hq", backup_file)
    subprocess.run([fleet.launcher, "partition", "add", fleet.root / "hq", "westland"], check=True)
    if is_control:
        fleet.run_command("backup", "hq", backup_file)
    fleet.run_command("subscribe", "hq", "van", "westland")
    fleet.sync_device("van")
    fleet.execute_sql("van", "INSERT INTO job VALUES ('westland', 1, 'new')")
    fleet.sync_device("van")

    fleet.kill_server("hq")
    shutil.rmtree(fleet.root / "hq")
    fleet.run_command("restore", "hq", backup_file)
    fleet.start_server("hq")
    for _ in range(2):
        fleet.sync_device("van")
    wait_until(lambda: "westland" in get_jobs(fleet, "hq"), "headquarters regains the laptop's row")
    try:
        fleet.execute_sql("hq", "INSERT INTO job VALUES ('westland', 2, 'new')")
        error_message = None
    except sqlite3.Error as error:
        error_message = str(error)
    warnings = fleet.get_status("hq")["warnings"]
    check_equal(error_message, None, f"error of an INSERT in westland at headquarters (warnings={warnings})")


run_scenario(restore_before_added_partition)
