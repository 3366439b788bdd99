#!/usr/bin/env python3
"""Snapshot files, backups and the replacement of a corrupt file keep a subscribed laptop's edits and disclose nothing."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario, wait_until
from support.partitions import check_no_disclosure, check_refusal, get_jobs, start_regional_fleet
from support.sync_processes import corrupt_table, stop_server


def check_change(fleet: Fleet, old_region: str, old_state: str, new_region: str, new_state: str) -> None:
    fleet.sync_device("laptop")
    check_equal(get_jobs(fleet, "laptop"), {new_region: new_state}, "the laptop's jobs")
    wait_until(lambda: get_jobs(fleet, "hq")[old_region] == old_state, f"headquarters has the edit {old_state!r}")


def run_regional_recovery(fleet: Fleet, _is_control: bool) -> None:
    start_regional_fleet(fleet, laptop="northland", spare="southland")
    snapshot, backup = fleet.root / "site.snapshot", fleet.root / "laptop.backup"
    fleet.run_command("snapshot", "hq", snapshot)
    fleet.run_command("join", "laptop", "--credentials", fleet.root / "laptop.credentials", "--snapshot", snapshot)
    fleet.run_command("snapshot", "laptop", snapshot)
    credentials = fleet.root / "spare.credentials"
    check_refusal(fleet, "only the partitions", "join", "spare", "--credentials", credentials, "--snapshot", snapshot)
    check_refusal(
        fleet, "pass a depot", "export", "hq", fleet.root / "edits.sql", "--missing-from", fleet.root / "laptop"
    )

    fleet.run_command("backup", "laptop", backup)
    fleet.run_command("subscribe", "hq", "laptop", "southland")
    fleet.sync_device("laptop")
    fleet.execute_sql("laptop", "UPDATE job SET state = 'restored'")
    fleet.run_command("restore", "laptop", backup)
    fleet.sync_device("laptop")
    check_change(fleet, "southland", "restored", "southland", "restored")

    fleet.execute_sql("laptop", "UPDATE job SET state = 'salvaged'")
    corrupt_table(fleet, "laptop", "part")
    check_refusal(fleet, "corrupt", "backup", "laptop", backup)
    fleet.run_command("subscribe", "hq", "laptop", "northland")
    check_change(fleet, "southland", "salvaged", "northland", "new")
    check_no_disclosure(fleet, "laptop", "eastland")

    stop_server(fleet, "hq")
    fleet.execute_sql("laptop", "UPDATE job SET state = 'recovered'")
    fleet.run_command("snapshot", "laptop", snapshot)
    fleet.run_command("recover", "hq", snapshot)
    expected_jobs = {"eastland": "new", "northland": "recovered", "southland": "salvaged"}
    check_equal(get_jobs(fleet, "hq"), expected_jobs, "the jobs of headquarters")


run_scenario(run_regional_recovery)
