#!/usr/bin/env python3
"""X4, P1, P9: a restored depot regains the edits that a laptop has, or that laptop's `sync` exits with 1.

The only depot is restored from a backup that lacks its own edit in `southland`, which a laptop has received.
Before that laptop's next sync, `subscribe` moves it to `northland`. The control subscribes after that sync.
"""

import shutil
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_true, run_scenario, wait_until
from support.partitions import get_jobs, start_regional_fleet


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
    if is_control:
        fleet.sync_device("van")
    fleet.run_command("subscribe", "hq", "van", "northland")
    exit_codes = [fleet.run_command("sync", "van", expected_code=None).returncode for _ in range(3)]
    jobs = {site: get_jobs(fleet, site) for site in ("hq", "van")}
    check_true(
        jobs["hq"]["southland"] == "invoiced" or (exit_codes[-1] == 1 and jobs["van"].get("southland") == "invoiced"),
        f"no site shows state='invoiced': exit_codes={exit_codes}, jobs={jobs}",
    )


run_scenario(subscribe_after_restore)
