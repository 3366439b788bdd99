#!/usr/bin/env python3
"""A laptop that joins after a column was dropped never receives that column's values.

Trigger: the laptop gains a partition after it has joined. In the control it joins with that partition.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario
from support.partitions import start_regional_fleet

ACCOUNT_NUMBER = "DE89370400440532013000"


def run_subscription_change(fleet: Fleet, is_control: bool) -> None:
    start_regional_fleet(fleet, laptop="northland southland" if is_control else "northland")
    fleet.publish_migration("ALTER TABLE job ADD account TEXT;")
    fleet.execute_sql("hq", f"UPDATE job SET account = '{ACCOUNT_NUMBER}' WHERE region = 'southland'")
    time.sleep(2)
    fleet.publish_migration(
        "ALTER TABLE job ADD label TEXT; UPDATE job SET label = substr(account, -4); ALTER TABLE job DROP account;"
    )
    fleet.run_command("join", "laptop", "--credentials", fleet.root / "laptop.credentials")
    fleet.sync_device("laptop")
    fleet.run_command("subscribe", "hq", "laptop", "northland", "southland")
    fleet.sync_device("laptop")
    check_equal(
        fleet.query_rows("laptop", "SELECT label FROM job WHERE region = 'southland'"), [("3000",)], "the label"
    )
    paths = [path for path in (fleet.root / "laptop").rglob("*") if path.is_file()]
    file_names = [path.name for path in paths if ACCOUNT_NUMBER.encode() in path.read_bytes()]
    check_equal(file_names, [], "the laptop's files that contain the dropped account number")


run_scenario(run_subscription_change)
