#!/usr/bin/env python3
"""X4, P1, P9: a restored depot regains the edits that a laptop has, or that laptop's `sync` exits with 1.

The only depot is restored from a backup that lacks its own edit in `southland`, which a laptop has received.
The laptop has lost log.db, so it cannot relay that edit, and `subscribe` moves it to `northland`. In the control it has its log.
"""

import shutil
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, check_true, run_scenario, wait_until
from support.partitions import get_jobs, start_regional_fleet
from support.sync_processes import try_sync


def subscribe_after_restore(fleet: Fleet, is_control: bool) -> None:
    start_regional_fleet(fleet, van="southland")
    fleet.run_command("join", "van", "--credentials", fleet.root / "van.credentials")
    backup_file = fleet.root / "hq.backup"
    fleet.run_command("backup", "hq", backup_file)
    fleet.execute_sql("hq", "UPDATE job SET state = 'invoiced' WHERE region = 'southland'")

    def has_laptop_received_edit() -> bool:
        fleet.sync_device("van")
        return get_jobs(fleet, "van") == {"southland": "invoiced"}

    wait_until(has_laptop_received_edit, "van shows the edit of headquarters")
    fleet.kill_server("hq")
    shutil.rmtree(fleet.root / "hq")
    fleet.run_command("restore", "hq", backup_file)
    fleet.start_server("hq")
    if not is_control:
        for log_file in (fleet.root / "van").glob("log.db*"):
            log_file.unlink()
    fleet.run_command("subscribe", "hq", "van", "northland")
    if not is_control:
        message = fleet.run_command("sync", "van", expected_code=None).stderr
        check_equal(get_jobs(fleet, "van"), {"southland": "invoiced"}, "jobs of van while hq lacks the edit")
        check_true("syncline recover" in " ".join(message.split()), f"sync names the remedy: {message}")
        fleet.run_command("snapshot", "van", fleet.root / "van.snapshot")
        fleet.run_command("recover", "hq", fleet.root / "van.snapshot")
    wait_until(lambda: try_sync(fleet, "van") and list(get_jobs(fleet, "van")) == ["northland"], "van leaves southland")
    wait_until(lambda: get_jobs(fleet, "hq")["southland"] == "invoiced", "hq regains the edit")


run_scenario(subscribe_after_restore)
