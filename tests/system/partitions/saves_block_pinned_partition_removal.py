#!/usr/bin/env python3
"""A pinned laptop leaves a removed partition at its next sync, and saves proceed meanwhile (T2, A8).

Trigger: the application saves a row of the kept partition every 10 ms during the sync, as an import does.
In the control it saves likewise, but the laptop is not pinned.
"""

import sys
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario
from support.partitions import start_regional_fleet

SAVE_INTERVAL_S = 0.01


def save_jobs(fleet: Fleet, stop_event: threading.Event) -> None:
    with fleet.open_database("van") as connection:
        job_id = 1
        while not stop_event.wait(SAVE_INTERVAL_S):
            job_id += 1
            connection.execute("INSERT INTO job VALUES ('northland', ?, 'new')", (job_id,))


def remove_partition_during_saves(fleet: Fleet, is_control: bool) -> None:
    start_regional_fleet(fleet, van="northland southland")
    fleet.run_command("join", "van", "--credentials", fleet.root / "van.credentials")
    if not is_control:
        fleet.run_command("pin", "van", 1)
    fleet.publish_migration("CREATE INDEX job_state ON job(state);")
    fleet.sync_device("van")
    fleet.run_command("subscribe", "hq", "van", "northland")
    stop_event = threading.Event()
    writer = threading.Thread(target=save_jobs, args=(fleet, stop_event))
    writer.start()
    try:
        time.sleep(0.5)
        result = fleet.run_command("sync", "van", expected_code=None)
    finally:
        stop_event.set()
        writer.join()
    check_equal(
        (result.returncode, fleet.query_rows("van", "SELECT name FROM syncline_subscription")),
        (0, [("northland",)]),
        f"the exit code and the subscription ({result.stderr})",
    )


run_scenario(remove_partition_during_saves)
