#!/usr/bin/env python3
"""MERGE-9, P7: saves and sync go on when an application runs a blocking checkpoint during a large merge.

The control's checkpoint is PASSIVE.
The deadlock lasts for the checkpointing connection's busy timeout: 20 s here, and 600 s in the application guide.
"""

import contextlib
import sqlite3
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, SetupError, check_true, run_scenario
from support.page_writer import format_series, is_page_writer_active, start_sync

BUSY_TIMEOUT_S = 20
ATTEMPT_COUNT = 4


def run_checkpoint(fleet: Fleet, mode: str) -> None:
    with contextlib.closing(sqlite3.connect(fleet.root / "b/data.db", BUSY_TIMEOUT_S)) as connection:
        connection.execute(f"PRAGMA wal_checkpoint({mode})").fetchall()


def measure_save(fleet: Fleet, checkpoint_mode: str) -> float:
    """Start one checkpoint while the page writer plans, and return the seconds that the next save takes."""
    with start_sync(fleet, "b") as process, ThreadPoolExecutor(1) as executor:
        while not is_page_writer_active(fleet, "b"):
            if process.poll() is not None:
                raise SetupError("the sync ended before the page writer was seen")
            time.sleep(0.002)
        time.sleep(0.03)
        checkpoint = executor.submit(run_checkpoint, fleet, checkpoint_mode)
        time.sleep(0.2)
        start_time = time.monotonic()
        fleet.execute_sql("b", "INSERT INTO visit(note) VALUES ('saved')")
        duration_s = time.monotonic() - start_time
        checkpoint.result()
        process.wait(100)
        return duration_s


def checkpoint_during_sync(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(
        f"""
        CREATE TABLE visit(id INTEGER PRIMARY KEY, note TEXT);
        CREATE TABLE job(id INTEGER PRIMARY KEY, priority INT, note TEXT);
        CREATE INDEX job_priority ON job(priority);
        {format_series(100000)} INSERT INTO job SELECT i, i, hex(randomblob(20)) FROM series;"""
    )
    fleet.add_devices("a", "b")
    for attempt_index in range(ATTEMPT_COUNT):
        fleet.execute_sql("a", "UPDATE job SET priority = random() % 100000")
        fleet.sync_device("a")
        duration_s = measure_save(fleet, "PASSIVE" if is_control else "TRUNCATE")
        check_true(
            duration_s < BUSY_TIMEOUT_S * 0.9,
            f"sync {attempt_index + 1}: a save waited {duration_s:.1f} s, until the checkpoint's busy timeout",
        )


run_scenario(checkpoint_during_sync)
