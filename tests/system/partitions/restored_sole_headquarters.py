#!/usr/bin/env python3
"""A sole depot, restored from before a migration, regains its rows from laptops or skips them."""

import re
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario, wait_until
from support.partitions import check_refusal, get_jobs, start_regional_fleet
from support.sync_processes import stop_server

SKIP_ADVICE = re.compile(r"partition '(\w+)'.*?--batch ([0-9a-f]{32})")


def run_restored_sole_headquarters(fleet: Fleet, _is_control: bool) -> None:
    start_regional_fleet(fleet, north="northland", late="northland")
    for site in ("north", "late"):
        fleet.run_command("join", site, "--credentials", fleet.root / f"{site}.credentials")
    check_refusal(fleet, "job.region = 'southland'", "sql", "north", "UPDATE job SET region = 'southland'")
    fleet.execute_sql("late", "INSERT INTO job VALUES ('northland', 0, 'late')")
    backup = fleet.root / "hq.backup"
    fleet.run_command("backup", "hq", backup)
    fleet.publish_migration("UPDATE job SET state = (SELECT max(name) FROM part) WHERE region <> 'southland';")
    fleet.sync_device("north")
    check_equal(get_jobs(fleet, "north"), {"northland": "valve"}, "the laptop's jobs")

    stop_server(fleet, "hq")
    (fleet.root / "hq").rename(fleet.root / "lost")
    fleet.run_command("restore", "hq", backup)
    fleet.start_server("hq")
    fleet.run_command("sync", "north", expected_code=None)

    def find_skip_hashes() -> dict[str, str]:
        return dict(SKIP_ADVICE.findall(str(fleet.get_status("hq"))))

    wait_until(lambda: "eastland" in find_skip_hashes(), "headquarters names the partition whose rows it lacks")
    fleet.run_command("skip", "hq", "--site", "headquarters", "--batch", find_skip_hashes()["eastland"])
    expected_jobs = {"eastland": "new", "northland": "valve", "southland": "new"}
    wait_until(lambda: get_jobs(fleet, "hq") == expected_jobs, "headquarters has migrated")

    fleet.sync_device("late")
    wait_until(
        lambda: "missed_migration" in fleet.run_command("quarantine", "hq").stdout,
        "headquarters lists the late edit that it cannot correct",
    )


run_scenario(run_restored_sole_headquarters)
