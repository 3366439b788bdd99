#!/usr/bin/env python3
"""A laptop whose migration fails keeps its version and goes on applying the edits that fit (S5, P10).

Trigger: `subscribe` removes one of its partitions while a local table has the name of one that the migration creates.
The control keeps the subscription.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario
from support.partitions import get_jobs, start_regional_fleet


def remove_partition_after_failed_migration(fleet: Fleet, is_control: bool) -> None:
    start_regional_fleet(fleet, van="northland southland")
    fleet.run_command("join", "van", "--credentials", fleet.root / "van.credentials")
    fleet.execute_sql("van", "CREATE TABLE local_draft(note TEXT); INSERT INTO local_draft VALUES ('unfinished')")
    fleet.publish_migration("CREATE TABLE local_draft(id INTEGER PRIMARY KEY, body TEXT);")
    fleet.run_command("sync", "van", expected_code=None)
    if not is_control:
        fleet.run_command("subscribe", "hq", "van", "northland")
    fleet.execute_sql("hq", "UPDATE job SET state = 'assigned' WHERE region = 'southland'")
    time.sleep(2)
    fleet.execute_sql("hq", "UPDATE job SET state = 'urgent' WHERE region = 'northland'; UPDATE part SET name = 'pump'")
    time.sleep(2)
    for _ in range(3):
        result = fleet.run_command("sync", "van", expected_code=None)
    print(f"sync exits with {result.returncode}: {' '.join((result.stdout + result.stderr).split())}")
    print(fleet.run_command("quarantine", "van").stdout)
    check_equal(
        (get_jobs(fleet, "van")["northland"], fleet.query_rows("van", "SELECT name FROM part")),
        ("urgent", [("pump",)]),
        "the job of the kept partition and the shared row",
    )


run_scenario(remove_partition_after_failed_migration)
