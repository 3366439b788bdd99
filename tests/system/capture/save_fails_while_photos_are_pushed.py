#!/usr/bin/env python3
"""MERGE-9: a client with a 5 s busy timeout keeps saving while 150 photos of 3 MB are pushed. It needs 2.5 GB of
disk."""

import os
import sqlite3
import subprocess
import time
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, SetupError, check_equal, run_scenario


def save_during_push(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(
        "CREATE TABLE job(id INTEGER PRIMARY KEY, title TEXT); CREATE TABLE photo(id INTEGER PRIMARY KEY, content BLOB)"
    )
    fleet.add_devices("a")
    connection = sqlite3.connect(fleet.root / "a/data.db")
    for _ in range(150):
        with connection:
            connection.execute(
                "INSERT INTO photo(content) VALUES (?)", (os.urandom(3_000 if is_control else 3_000_000),)
            )
    process = subprocess.Popen(
        [fleet.launcher, "sync", fleet.root / "a"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
    )
    failure_count, longest_seconds = 0, 0.0
    while process.poll() is None:
        start_time = time.monotonic()
        try:
            with connection:
                connection.execute("INSERT INTO job(title) VALUES ('x')")
        except sqlite3.OperationalError:
            failure_count += 1
        longest_seconds = max(longest_seconds, time.monotonic() - start_time)
        time.sleep(0.3)
    if process.returncode != 0:
        raise SetupError(f"sync exited with {process.returncode}")
    print(f"longest_seconds={longest_seconds:.1f}")
    check_equal(failure_count, 0, "saves that failed with 'database is locked'")


run_scenario(save_during_push)
