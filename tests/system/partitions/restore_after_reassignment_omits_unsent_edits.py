#!/usr/bin/env python3
"""X2, P1: `restore` over a laptop keeps its unsent edits, and the next sync sends them.

After the backup, a migration computes rows in `northland`, and the laptop moves from there to `southland`.
In the control the laptop keeps `northland`.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario
from support.partitions import get_jobs, start_regional_fleet


def restore_reassigned_laptop(fleet: Fleet, is_control: bool) -> None:
    start_regional_fleet(fleet, van="northland")
    fleet.run_command("join", "van", "--credentials", fleet.root / "van.credentials")
    backup_file = fleet.root / "van.backup"
    fleet.run_command("backup", "van", backup_file)
    fleet.publish_migration("ALTER TABLE job ADD part_id INTEGER; UPDATE job SET part_id = (SELECT min(id) FROM part);")
    fleet.run_command("subscribe", "hq", "van", "southland", *(["northland"] if is_control else []))
    fleet.sync_device("van")
    fleet.execute_sql("van", "UPDATE job SET state = 'done', part_id = NULL WHERE region = 'southland'")
    message = fleet.run_command("restore", "van", backup_file).stderr
    exit_codes = [fleet.run_command("sync", "van", expected_code=None).returncode for _ in range(3)]
    check_equal(
        [get_jobs(fleet, site).get("southland") for site in ("van", "hq")],
        ["done", "done"],
        f"states at van and hq (exit_codes={exit_codes}, restore printed {message!r})",
    )


run_scenario(restore_reassigned_laptop)
