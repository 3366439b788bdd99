#!/usr/bin/env python3
"""The runbook's procedures lose no confirmed edit in a fleet with regional depots."""

import shutil
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import ISOLATED_EXIT_CODE, Fleet, check_equal, check_true, run_scenario, wait_until
from support.partitions import check_refusal, get_jobs, start_regional_fleet
from support.regional_depots import add_regional_depot, join_site
from support.sync_processes import corrupt_table, stop_server


def restore_lost_headquarters(fleet: Fleet) -> None:
    fleet.run_command("backup", "hq", fleet.root / "hq.backup")
    fleet.execute_sql("south", "UPDATE job SET state = 'after backup'")
    fleet.publish_migration("ALTER TABLE job ADD note TEXT;")
    wait_until(lambda: get_jobs(fleet, "hq")["southland"] == "after backup", "headquarters has the south's edit")
    fleet.kill_server("hq")
    shutil.rmtree(fleet.root / "hq")
    fleet.execute_sql("van", "UPDATE job SET state = 'during outage'")
    fleet.run_command("sync", "van", expected_code=ISOLATED_EXIT_CODE)

    fleet.run_command("restore", "hq", fleet.root / "hq.backup")
    fleet.start_server("hq")

    expected_jobs = {"eastland": "after backup", "northland": "during outage", "southland": "after backup"}
    wait_until(lambda: get_jobs(fleet, "hq") == expected_jobs, "the restored headquarters has every edit")


def replace_only_depot(fleet: Fleet) -> None:
    stop_server(fleet, "hq")
    fleet.execute_sql("van", "UPDATE job SET state = 'single copy'")
    fleet.run_command("sync", "van", expected_code=ISOLATED_EXIT_CODE)
    fleet.kill_server("north")
    shutil.rmtree(fleet.root / "north")
    fleet.start_server("hq")

    message = fleet.run_command("revoke", "hq", "north").stderr
    check_true("fewer than 3 holders" in message, f"revoke warns: {message}")
    add_regional_depot(fleet, "north-2", "northland")
    fleet.sync_device("van", "north-2")

    for site in "north-2", "hq":
        wait_until(lambda name=site: get_jobs(fleet, name)["northland"] == "single copy", f"{site} has the edit")


def replace_corrupt_files(fleet: Fleet) -> None:
    stop_server(fleet, "south")
    (fleet.root / "south/data.db").unlink()
    fleet.start_server("south")
    check_equal(get_jobs(fleet, "south"), {"eastland": "after backup", "southland": "after backup"}, "the south's jobs")

    expected_jobs = get_jobs(fleet, "hq")
    stop_server(fleet, "hq")
    corrupt_table(fleet, "hq", "part")
    check_refusal(fleet, "corrupt", "backup", "hq", fleet.root / "corrupt.backup")
    for site, expected_text in ("north-2", "is not replaced yet"), ("south", "Merged"):
        fleet.run_command("snapshot", site, fleet.root / f"{site}.snapshot")
        output = fleet.run_command("recover", "hq", fleet.root / f"{site}.snapshot").stdout
        check_true(expected_text in output, f"recover says {expected_text!r}: {output}")
    check_equal(get_jobs(fleet, "hq"), expected_jobs, "the jobs of the recovered headquarters")


def recover_unsent_edits(fleet: Fleet) -> None:
    for site in "north-2", "south":
        stop_server(fleet, site)
    snapshot = fleet.root / "van.snapshot"
    fleet.execute_sql("van", "BEGIN; UPDATE part SET name = 'pump'; UPDATE job SET state = 'unsent'; COMMIT")
    fleet.run_command("snapshot", "van", snapshot)

    check_refusal(fleet, "that south does not hold", "recover", "south", snapshot)
    fleet.start_server("south")
    check_equal(fleet.query_rows("south", "SELECT name FROM part"), [("valve",)], "the parts after the refusal")

    fleet.run_command("recover", "north-2", snapshot)
    for site in "north-2", "hq":
        fleet.start_server(site)
    wait_until(lambda: get_jobs(fleet, "hq")["northland"] == "unsent", "headquarters has the recovered edit")


def run_regional_depot_recovery(fleet: Fleet, _is_control: bool) -> None:
    start_regional_fleet(fleet, van="northland")
    add_regional_depot(fleet, "north", "northland")
    add_regional_depot(fleet, "south", "southland,eastland")
    join_site(fleet, "van")
    fleet.sync_device("van", "north")

    restore_lost_headquarters(fleet)
    replace_only_depot(fleet)
    replace_corrupt_files(fleet)
    recover_unsent_edits(fleet)


run_scenario(run_regional_depot_recovery)
