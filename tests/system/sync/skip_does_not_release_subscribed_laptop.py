#!/usr/bin/env python3
"""`skip` of the lost batches that headquarters lists releases their successors on every site.

Trigger: the restored author commits a further edit before the operator runs `skip`.
"""

import json
import shutil
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario, wait_until
from support.partitions import get_jobs, start_regional_fleet
from support.sync_processes import stop_server


def list_missing_batches(fleet: Fleet, site: str) -> list[str]:
    listing = json.loads(fleet.run_command("quarantine", site, "--json").stdout)
    return [predecessor["batch"] for predecessor in listing["missing_predecessors"]]


def run_skip(fleet: Fleet, is_control: bool) -> None:
    start_regional_fleet(fleet, south="southland", laptop="northland southland")
    for site in "south", "laptop":
        fleet.run_command("join", site, "--credentials", fleet.root / f"{site}.credentials")
    backup = fleet.root / "hq.backup"
    fleet.run_command("backup", "hq", backup)
    for region in "northland", "southland":
        fleet.execute_sql("hq", f"UPDATE job SET state = 'urgent' WHERE region = '{region}'")
        time.sleep(1.5)
    fleet.sync_device("south")

    # No laptop of northland has synced, so that batch is lost with the disk.
    stop_server(fleet, "hq")
    shutil.rmtree(fleet.root / "hq")
    fleet.run_command("restore", "hq", backup)
    fleet.start_server("hq")
    if not is_control:
        fleet.execute_sql("hq", "UPDATE part SET name = 'pump'")
        time.sleep(1.5)
    fleet.sync_device("south")
    wait_until(lambda: bool(list_missing_batches(fleet, "hq")), "headquarters lists the lost batch")
    for batch in list_missing_batches(fleet, "hq"):
        print(fleet.run_command("skip", "hq", "--site", "headquarters", "--batch", batch).stdout.strip())
    wait_until(lambda: get_jobs(fleet, "hq")["southland"] == "urgent", "headquarters has applied the successor")

    for _ in range(3):
        print(fleet.run_command("sync", "laptop").stdout.strip())
    fleet.run_command("quarantine", "laptop", "--replay")
    fleet.run_command("compare", "laptop", expected_code=None)
    print(
        "headquarters awaits",
        list_missing_batches(fleet, "hq"),
        "and the laptop",
        list_missing_batches(fleet, "laptop"),
    )
    check_equal(get_jobs(fleet, "laptop")["southland"], "urgent", "the laptop's job in southland")


run_scenario(run_skip)
