#!/usr/bin/env python3
"""P1: an application that reads data.db-shm during its commit does not overwrite the commit of another process.

Trigger: the transaction is deferred and only creates a local table, on a connection without TEMP or ATTACH.
The control begins it with BEGIN IMMEDIATE.
"""

import contextlib
import sqlite3
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, SetupError, check_open_promise, check_true, run_scenario
from support.java_clients import get_java_command

INSERT_SQL = "INSERT INTO job VALUES (2)"


def insert_during_ddl_commit(fleet: Fleet, is_control: bool) -> None:
    with contextlib.closing(sqlite3.connect(fleet.root / "base.db")) as connection:
        connection.execute("CREATE TABLE job(id INTEGER PRIMARY KEY)")
    fleet.run_command("init", "hq", "--from", fleet.root / "base.db")
    command = get_java_command(
        "ReadFilesInCommit",
        f"jdbc:syncline:{fleet.root}/hq",
        fleet.root / "hq/data.db-shm",
        "BEGIN IMMEDIATE" if is_control else "BEGIN DEFERRED",
        "CREATE TABLE local_draft(body TEXT)",
    )
    pipe = subprocess.PIPE
    with fleet.open_database("hq") as other:
        other.execute("CREATE TABLE local_note(body)")  # With an empty WAL, SQLite would notice the other commit.
        with subprocess.Popen(command, stdin=pipe, stdout=pipe, stderr=pipe, text=True) as application:
            if application.stdout.readline() != "ready\n":
                raise SetupError(application.stderr.read())
            is_confirmed = False
            with contextlib.suppress(sqlite3.OperationalError):  # The application's lock refuses this write.
                other.executescript(f"PRAGMA busy_timeout = 500; {INSERT_SQL}")
                is_confirmed = True
            _, error_text = application.communicate(timeout=120)
        if not is_confirmed:
            other.executescript(f"PRAGMA busy_timeout = 60000; {INSERT_SQL}")
    rows = fleet.query_rows("hq", "SELECT id FROM job")
    if rows != [(2,)]:
        check_true("may or may not be stored" in error_text, f"the driver fails: {error_text}")
    check_open_promise(rows == [(2,)], f"the other process's commit is lost: {rows=}")


run_scenario(insert_during_ddl_commit)
