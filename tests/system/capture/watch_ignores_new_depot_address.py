#!/usr/bin/env python3
"""SYNC-2: a running sync --watch uses a depot address that another command has stored in its directory."""

import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import HEADQUARTERS, Fleet, PromiseViolation, SetupError, get_free_address, run_scenario, wait_until

SCHEMA = "CREATE TABLE job(id TEXT PRIMARY KEY NOT NULL, state TEXT); INSERT INTO job VALUES ('j1', 'new');"


def follow_depot_address(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA)
    fleet.add_devices("a")
    log_path = fleet.root / "watch.log"
    with open(log_path, "wb") as log_file:
        fleet.servers["a"] = subprocess.Popen(
            [fleet.launcher, "sync", fleet.root / "a", "--watch"],
            stdin=subprocess.DEVNULL,
            stdout=log_file,
            stderr=log_file,
            start_new_session=True,
        )
    wait_until(lambda: "Synced" in log_path.read_text(), "the first round")
    fleet.kill_server(HEADQUARTERS)
    if not is_control:
        fleet.addresses[HEADQUARTERS] = get_free_address()
    fleet.start_server(HEADQUARTERS)
    fleet.sync_device("a")
    fleet.run_command("sync", "a")  # The directory has the new address: no --depot is needed.
    fleet.execute_sql("a", "INSERT INTO job VALUES ('j2', 'new')")
    try:
        wait_until(
            lambda: len(fleet.query_rows(HEADQUARTERS, "SELECT id FROM job")) == 2, "the watching process pushes j2", 90
        )
    except SetupError as error:
        raise PromiseViolation(f"{error}; its last output: {log_path.read_text().splitlines()[-1]}") from None


run_scenario(follow_depot_address)
