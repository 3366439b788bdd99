#!/usr/bin/env python3
"""After `recover` with a subscribed laptop's snapshot, headquarters applies the batches that authors push again.

Trigger: `recover` with the snapshot of a laptop that lacks the partition of those batches.
The control runs the same `recover` after the author has pushed.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario, wait_until
from support.depot_links import poll_until
from support.migrations import wait_for_corrections
from support.partitions import start_regional_fleet
from support.sync_processes import stop_server

SOUTH_JOB_SQL = "SELECT id, state FROM job WHERE region = 'southland' ORDER BY id"


def join_laptop(fleet: Fleet, site: str, *arguments: object) -> None:
    fleet.run_command("join", site, "--credentials", fleet.root / f"{site}.credentials", *arguments)


def run_recovery(fleet: Fleet, is_control: bool) -> None:
    start_regional_fleet(fleet, author="southland", north="northland", successor="southland")
    join_laptop(fleet, "author")
    backup, snapshot = fleet.root / "hq.backup", fleet.root / "site.snapshot"
    fleet.run_command("backup", "hq", backup)

    # The technician finishes two jobs in southland, is reassigned to northland, and writes there.
    fleet.execute_sql(
        "author",
        "UPDATE job SET state = 'done' WHERE region = 'southland'; INSERT INTO job VALUES ('southland', 2, 'billed')",
    )
    fleet.sync_device("author")
    fleet.run_command("subscribe", "hq", "author", "northland")
    fleet.sync_device("author")
    fleet.execute_sql("author", "INSERT INTO job VALUES ('northland', 2, 'open')")
    fleet.sync_device("author")
    fleet.execute_sql("hq", "INSERT INTO job VALUES ('northland', 3, 'dispatched')")
    wait_for_corrections(fleet, "author")
    wait_until(lambda: fleet.get_status("hq")["pending_edit_count"] == 0, "hq seals its edit")
    expected_jobs = fleet.query_rows("hq", SOUTH_JOB_SQL)
    fleet.run_command("snapshot", "hq", snapshot)
    join_laptop(fleet, "north", "--snapshot", snapshot)

    stop_server(fleet, "hq")
    (fleet.root / "hq").rename(fleet.root / "lost")
    fleet.run_command("restore", "hq", backup)
    fleet.start_server("hq")
    if is_control:
        fleet.run_command("sync", "author", expected_code=None)
    result = fleet.run_command("sync", "north", expected_code=None)
    print(f"sync north exits with {result.returncode}: {' '.join(result.stderr.split())}")
    fleet.run_command("snapshot", "north", snapshot)
    fleet.run_command("recover", "hq", snapshot)

    for site in "author", "north", "author":
        print(fleet.run_command("sync", site).stdout.strip())
    poll_until(lambda: fleet.query_rows("hq", SOUTH_JOB_SQL) == expected_jobs, 60)
    join_laptop(fleet, "successor")
    for site in "author", "north", "successor":
        fleet.sync_device(site)
        fleet.run_command("compare", site)
    status = fleet.get_status("hq")
    print(
        {name: status[name] for name in ("quarantined_edit_count", "dropped_value_count", "conflict_count", "warnings")}
    )
    print("unsent edits of the author:", fleet.get_status("author")["pending_edit_count"])
    print(fleet.run_command("history", "hq", "job", "southland", 2, expected_code=None).stdout)
    for site in "hq", "successor":
        check_equal(fleet.query_rows(site, SOUTH_JOB_SQL), expected_jobs, f"the jobs of southland at {site}")


run_scenario(run_recovery)
