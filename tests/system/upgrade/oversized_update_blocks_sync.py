#!/usr/bin/env python3
"""CLIENT-13, P7: an UPDATE exceeds 32 MiB only with its key. It must fail, or sync must send it and later edits."""

import contextlib
import sqlite3
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import LAUNCHER, Fleet, check_equal, get_previous_launcher, run_scenario

SCHEMA_SQL = "CREATE TABLE document(body TEXT PRIMARY KEY, rendering BLOB); CREATE TABLE job(id INTEGER PRIMARY KEY);"


def update_under_large_key(fleet: Fleet, is_control: bool) -> None:
    fleet.launcher = get_previous_launcher("0.3.0")  # Later releases refuse to insert a 9 MB key.
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("a", "b")
    fleet.execute_sql("a", f"INSERT INTO document VALUES (printf('%.*c', {9 if is_control else 9_000_000}, 'k'), NULL)")
    fleet.kill_server("hq")
    fleet.launcher = LAUNCHER
    fleet.start_server("hq")
    fleet.sync_device("a")  # Installs this release's capture triggers.
    with contextlib.suppress(sqlite3.IntegrityError):
        fleet.execute_sql("a", "UPDATE document SET rendering = zeroblob(33000000)")
    fleet.execute_sql("a", "INSERT INTO job VALUES (1)")
    for _ in range(2):
        result = fleet.run_command("sync", "a", expected_code=None)
    fleet.sync_device("b")
    check_equal(fleet.query_rows("b", "SELECT id FROM job"), [(1,)], f"jobs at b (sync a: {result.stderr[-120:]})")


run_scenario(update_under_large_key)
