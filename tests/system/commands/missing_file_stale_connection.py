#!/usr/bin/env python3
"""P1, OPS-6: an application opens the missing data.db before sync fetches it. Later commits must survive a crash."""

import contextlib
import sqlite3
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, SetupError, run_scenario
from support.recovery import JOB_SQL


def query_stale_connection(connection: sqlite3.Connection) -> None:
    with contextlib.suppress(sqlite3.OperationalError):  # The empty file has no table.
        connection.execute("SELECT count(*) FROM job").fetchall()


def commit_beside_stale_connection(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SQL)
    fleet.add_devices("a", "b")
    database_file = fleet.root / "a/data.db"
    database_file.unlink()
    if is_control:
        fleet.sync_device("a")
    with fleet.open_database("a") as reader:
        query_stale_connection(reader)
        if fleet.run_command("sync", "a", expected_code=None).returncode != 0:
            return  # A refusal loses nothing.
        with subprocess.Popen(
            ["sqlite3", database_file], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1
        ) as writer:
            writer.stdin.write("PRAGMA synchronous = FULL; UPDATE job SET price = 11 WHERE id = 1; SELECT changes();\n")
            if writer.stdout.readline() != "1\n":
                raise SetupError("the UPDATE changed no row")
            query_stale_connection(reader)  # SQLite deletes data.db-wal, because this connection's file is empty.
            writer.kill()
    fleet.sync_all()
    fleet.check_all_devices("SELECT price FROM job WHERE id = 1", [(11,)])


run_scenario(commit_beside_stale_connection)
