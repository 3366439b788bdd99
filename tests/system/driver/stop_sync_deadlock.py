#!/usr/bin/env python3
"""CLIENT-8, CLIENT-5: a thread with an open transaction calls stopSync(). It and getConnection() must return."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario
from support.java_clients import run_java

TIMEOUT_S = 45


def stop_in_transaction(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT)")
    fleet.add_devices("a")
    output = run_java("StopSyncInTransaction", fleet.root / "a", not is_control, TIMEOUT_S)
    check_equal(output, {"stopSync": "returned", "getConnection": "returned"}, f"calls after {TIMEOUT_S} s")


run_scenario(stop_in_transaction)
