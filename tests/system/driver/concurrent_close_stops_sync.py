#!/usr/bin/env python3
"""CLIENT-8: two threads close one connection at once. Sync must go on for another open sync=true connection."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.java_clients import run_java
from fleet import Fleet, check_equal, run_scenario


def close_concurrently(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE job(id INTEGER PRIMARY KEY, title)")
    fleet.add_devices("a")
    run_java("ConcurrentClose", fleet.root / "a", not is_control)  # The control closes twice in sequence.
    check_equal(fleet.query_rows("hq", "SELECT title FROM job"), [("saved",)], "hq, 15 s after a save with sync=true")


run_scenario(close_concurrently)
