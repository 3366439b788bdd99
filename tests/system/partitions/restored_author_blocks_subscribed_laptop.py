#!/usr/bin/env python3
"""P3, P7, P10: a subscribed laptop applies the edits of a restored site in the round that brings them.

Headquarters is restored into a new directory from a backup that is 70 commits old, and regains them. It then writes
`southland`, which the laptop lacks, and `northland`. The control has 10 commits after the backup.
"""

import shutil
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario, wait_until
from support.partitions import get_jobs, start_regional_fleet


def write_state(fleet: Fleet, region: str, state: str) -> None:
    """Commit `state` at headquarters, and wait until it is in a batch of its own."""
    fleet.execute_sql("hq", f"UPDATE job SET state = '{state}' WHERE region = '{region}'")
    pending_sql = "SELECT pending_edit_count FROM syncline_status"
    wait_until(lambda: fleet.query_rows("hq", pending_sql) == [(0,)], f"hq logs state={state}")


def write_after_restore(fleet: Fleet, is_control: bool) -> None:
    start_regional_fleet(fleet, van="northland")
    fleet.run_command("join", "van", "--credentials", fleet.root / "van.credentials")
    write_state(fleet, "northland", "before the backup")
    backup_file = fleet.root / "hq.backup"
    fleet.run_command("backup", "hq", backup_file)
    commit_count = 10 if is_control else 70
    for index in range(1, commit_count + 1):
        write_state(fleet, "northland", f"step {index}")
    fleet.sync_device("van")

    fleet.kill_server("hq")
    shutil.rmtree(fleet.root / "hq")
    fleet.run_command("restore", "hq", backup_file)
    fleet.start_server("hq")
    fleet.sync_device("van")
    wait_until(lambda: get_jobs(fleet, "hq")["northland"] == f"step {commit_count}", "hq regains its edits")
    write_state(fleet, "southland", "after the restore")
    write_state(fleet, "northland", "after the restore")
    for _ in range(2):
        fleet.sync_device("van")
    held_edits = fleet.query_rows("van", "SELECT reason, edit_count FROM syncline_quarantine")
    check_equal((get_jobs(fleet, "van"), held_edits), ({"northland": "after the restore"}, []), "jobs and held edits")


run_scenario(write_after_restore)
