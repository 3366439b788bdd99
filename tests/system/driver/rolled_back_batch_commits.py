#!/usr/bin/env python3
"""CLIENT-5, P6: executeBatch() times out, and the application rolls back and retries. Every site must have one row."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, run_scenario
from support.java_clients import run_java


def retry_batch(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE payment(id INTEGER PRIMARY KEY, amount INTEGER)")
    fleet.add_devices("a", "b")
    # The control runs the same program with plain sqlite-jdbc.
    run_java(
        "RetryBatch", f"jdbc:sqlite:{fleet.root / 'a/data.db'}" if is_control else f"jdbc:syncline:{fleet.root / 'a'}"
    )
    fleet.sync_all()
    fleet.check_all_devices("SELECT amount FROM payment", [(500,)])


run_scenario(retry_batch)
