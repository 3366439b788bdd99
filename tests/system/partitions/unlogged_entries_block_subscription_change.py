#!/usr/bin/env python3
"""P7, T2: a laptop loads a snapshot without an operator if its restored depot has regained every edit.

Cleo pulls ana's write. Headquarters is restored from an earlier backup, and ana pushes the write again, into another
stream. Cleo then gets a further partition. Trigger: she no longer has her log. In the control she relays it.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario, wait_until
from support.clocks import stop_server
from support.partitions import get_jobs, start_regional_fleet
from support.restores import restore_without_log
from support.sync_processes import try_sync


def change_subscription(fleet: Fleet, is_control: bool) -> None:
    start_regional_fleet(fleet, ana="northland", cleo="northland")
    for site in "ana", "cleo":
        fleet.run_command("join", site, "--credentials", fleet.root / f"{site}.credentials")
    backup_file = fleet.root / "hq.backup"
    fleet.run_command("backup", "hq", backup_file)
    fleet.execute_sql("ana", "UPDATE job SET state = 'done'")
    fleet.sync_device("ana")
    wait_until(lambda: try_sync(fleet, "cleo") and get_jobs(fleet, "cleo")["northland"] == "done", "cleo has the write")
    stop_server(fleet, "hq")
    restore_without_log(fleet, "hq", backup_file)
    fleet.start_server("hq")
    if not is_control:
        for path in (fleet.root / "cleo").glob("log.db*"):
            path.unlink()
    fleet.sync_device("ana")
    wait_until(lambda: get_jobs(fleet, "hq")["northland"] == "done", "hq regains the write")
    fleet.run_command("subscribe", "hq", "cleo", "northland", "southland")
    results = [try_sync(fleet, "cleo") for _ in range(2)]
    check_equal(results[-1].returncode, 0, f"exit code of the second sync of cleo ({results[-1].stderr.strip()})")
    check_equal(get_jobs(fleet, "cleo"), {"northland": "done", "southland": "new"}, "the jobs of cleo")


run_scenario(change_subscription)
