#!/usr/bin/env python3
"""P9: `sync`, `status` and `fleet` name a write lock that blocks sync, until it is released.

The control holds no lock.
"""

import os
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import HEADQUARTERS, Fleet, PromiseViolation, SetupError, check_equal, run_scenario, wait_until

LOCK_TEXT = f"lock on data.db that process {os.getpid()} holds"


def check_reports(fleet: Fleet, site: str, is_locked: bool) -> None:
    try:
        wait_until(
            lambda: (LOCK_TEXT in fleet.run_command("fleet", HEADQUARTERS, "--json").stdout) == is_locked,
            f"fleet shows is_locked={is_locked} for {site}",
            30,
        )
    except SetupError as error:
        raise PromiseViolation(str(error)) from error
    if is_locked:
        check_equal(LOCK_TEXT in str(fleet.get_status(site)["sync_problem"]), True, f"status of {site} names the lock")
    else:
        wait_until(lambda: fleet.get_status(site)["sync_problem"] is None, f"{site} has no sync_problem")


def hold_and_release_lock(fleet: Fleet, site: str, is_control: bool, on_lock=lambda: None) -> None:
    with fleet.open_database(site) as connection:
        connection.execute("BEGIN" if is_control else "BEGIN IMMEDIATE")
        fleet.execute_sql("author", "INSERT INTO job DEFAULT VALUES")
        fleet.sync_device("author")
        on_lock()
        check_reports(fleet, site, not is_control)
    check_reports(fleet, site, False)


def block_sync(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE job(id INTEGER PRIMARY KEY)")
    fleet.add_devices("author", "laptop")
    log_path = fleet.root / "laptop.log"

    def start_sync(*options: str) -> None:
        with open(log_path, "wb") as log_file:
            command = [fleet.launcher, "sync", fleet.root / "laptop", *options]
            fleet.servers["laptop"] = subprocess.Popen(
                command, stdout=log_file, stderr=log_file, start_new_session=True
            )

    hold_and_release_lock(fleet, "laptop", is_control, start_sync)
    check_equal(fleet.servers.pop("laptop").wait(60), 0, "exit code of sync")
    check_equal(LOCK_TEXT in log_path.read_text(), not is_control, "sync names the lock")

    start_sync("--watch")
    wait_until(lambda: "Synced" in log_path.read_text(), "the watcher's first round ends")
    hold_and_release_lock(fleet, "laptop", is_control)
    check_equal(LOCK_TEXT in log_path.read_text(), not is_control, "sync --watch names the lock")
    hold_and_release_lock(fleet, HEADQUARTERS, is_control)


run_scenario(block_sync)
