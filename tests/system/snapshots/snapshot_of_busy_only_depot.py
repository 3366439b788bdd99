#!/usr/bin/env python3
"""OPS-1: an application writes at a fleet's only depot, which is serving. snapshot must work beside serve."""

import sys
import threading
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, HEADQUARTERS, check_true, run_scenario
from support.recovery import JOB_SQL

MAX_WRITE_COUNT = 3000


def write_until_stopped(fleet: Fleet, stop_event: threading.Event) -> None:
    for _ in range(MAX_WRITE_COUNT):
        if stop_event.is_set():
            return
        fleet.execute_sql(HEADQUARTERS, "UPDATE job SET price = price + 1")


def write_snapshots(fleet: Fleet, is_control: bool) -> None:
    fleet.uses_barrier = False  # The snapshot must meet unsent edits.
    fleet.start_headquarters(JOB_SQL)
    fleet.add_devices("a")
    stop_event = threading.Event()
    if is_control:
        stop_event.set()
    writer = threading.Thread(target=write_until_stopped, args=(fleet, stop_event))
    writer.start()
    try:
        for _ in range(5):
            result = fleet.run_command("snapshot", HEADQUARTERS, fleet.root / "fleet.snapshot", expected_code=None)
            check_true(result.returncode == 0, f"snapshot exits with {result.returncode}: {result.stderr}")
    finally:
        stop_event.set()
        writer.join()


run_scenario(write_snapshots)
