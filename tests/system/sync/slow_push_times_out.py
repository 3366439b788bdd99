#!/usr/bin/env python3
"""P7, SYNC-3: `sync` keeps pushing a 9 MB edit over a steady 14 kbit/s uplink. It takes seven minutes."""

import contextlib
import sqlite3
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.sync_processes import Proxy, read_log, start_command
from fleet import Fleet, check_true, run_scenario

OBSERVATION_S = 430


def push_slowly(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE photo(id INTEGER PRIMARY KEY, image BLOB)")
    fleet.add_devices("a")
    fleet.execute_sql("a", "INSERT INTO photo VALUES (1, randomblob(9000000))")
    proxy = Proxy(fleet.addresses["hq"], upload_rate=5000 if is_control else 1750)  # The trigger.
    process = start_command(fleet, "sync", "sync", "a", "--depot", proxy.address)
    with contextlib.suppress(subprocess.TimeoutExpired):
        process.wait(OBSERVATION_S)
    with contextlib.closing(sqlite3.connect(fleet.root / "hq/log.db", timeout=60)) as log:
        (stored_byte_count,) = log.execute("SELECT max(end_position) FROM upload").fetchone()
    check_true(
        process.poll() in (None, 0),
        f"exit code {process.poll()} after {proxy.byte_counts['upload']} bytes, of which the depot stored "
        f"{stored_byte_count}: {read_log(fleet, 'sync')[-200:]}",
    )


run_scenario(push_slowly)
