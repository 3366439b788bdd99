#!/usr/bin/env python3
"""CLIENT-5: another process holds the write lock. busyTimeout=1000 must bound getConnection() and close()."""

import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario
from support.java_clients import get_java_command

LOCK_DURATION_S = 25
MAX_CALL_MILLIS = 15_000


def connect_under_lock(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT)")
    fleet.add_devices("a")
    slow_calls = []
    for option in ("sync=false",) if is_control else ("schemaVersion=1", "sync=true"):
        command = get_java_command("TimedConnection", f"jdbc:syncline:{fleet.root / 'a'}?busyTimeout=1000&{option}")
        with fleet.open_database("a") as connection:
            connection.execute("BEGIN IMMEDIATE")
            with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
                process.stdout.readline()
                time.sleep(LOCK_DURATION_S)
                connection.execute("ROLLBACK")
                slow_calls += [
                    f"{option}: {line.strip()}" for line in process.stdout if int(line.split("=")[1]) > MAX_CALL_MILLIS
                ]
    check_equal(slow_calls, [], "calls that exceed busyTimeout=1000")


run_scenario(connect_under_lock)
