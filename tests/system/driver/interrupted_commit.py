#!/usr/bin/env python3
"""CLIENT-2, CLIENT-6: commit() runs on an interrupted thread. If it fails and rollback() succeeds, no site may have
the row."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, run_scenario
from support.java_clients import run_java


def commit_after_interrupt(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE payment(id INTEGER PRIMARY KEY, amount INTEGER)")
    fleet.add_devices("a", "b")
    output = run_java("InterruptedCommit", fleet.root / "a", not is_control)
    fleet.sync_all()
    fleet.devices.reverse()
    fleet.check_all_devices("SELECT amount FROM payment", [(500,)] if output["outcome"] == "committed" else [])


run_scenario(commit_after_interrupt)
