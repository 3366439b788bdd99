#!/usr/bin/env python3
"""`sync` lets the watcher of a large replica run its round, and syncs by itself if that one is paused, fails or is killed.

The control has a small replica, whose watcher runs no requested round.
"""

import fcntl
import json
import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario, wait_until
from support.sync_processes import read_log, start_watch


def check_pull(fleet: Fleet, row_id: int, *arguments: str) -> str:
    """Return the output of a sync that must show the new row `row_id` of another device."""
    fleet.execute_sql("b", f"INSERT INTO job VALUES ({row_id})")
    fleet.sync_device("b")
    output = fleet.run_command("sync", "a", *arguments).stdout
    check_equal(fleet.query_rows("a", "SELECT max(id) FROM job"), [(row_id,)], "last row")
    return output


def is_round_delegated(fleet: Fleet) -> bool:
    log_length = len(read_log(fleet, "watch"))
    return fleet.run_command("sync", "a").stdout in read_log(fleet, "watch")[log_length:]


def delegate_rounds(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE job(id INTEGER PRIMARY KEY)")
    fleet.add_devices("a", "b")
    if not is_control:
        options = os.environ.get("JAVA_OPTS", "") + " -Dsyncline.warmUp.minReplicaBytes=0"
        fleet.environment = {**os.environ, "JAVA_OPTS": options}
    start_watch(fleet, "a")
    if not is_control:
        wait_until(lambda: is_round_delegated(fleet), "a delegated round")  # An overloaded watcher can answer too late.
    check_equal(json.loads(check_pull(fleet, 1, "--json"))["pull_problem"], None, "pull_problem")
    check_equal((fleet.root / "a/rounds").exists(), not is_control, "the watcher accepts requests")

    fleet.kill_server("hq")
    error = fleet.run_command("sync", "a", expected_code=None).stderr
    check_equal("no depot is reachable" in error, True, f"cause in error={error}")
    fleet.kill_server("watch")
    fleet.start_server("hq")
    fleet.sync_device("b")
    check_pull(fleet, 2)
    if not is_control:
        with open(fleet.root / "a/rounds/watcher.lock", "w") as lock_file:
            fcntl.lockf(lock_file, fcntl.LOCK_EX)  # A paused watcher holds this lock, and answers no request.
            check_pull(fleet, 3)


run_scenario(delegate_rounds)
