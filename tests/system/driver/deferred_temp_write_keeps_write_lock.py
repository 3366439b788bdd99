#!/usr/bin/env python3
"""A4, P7: an idle driver connection holds no lock after a deferred transaction that wrote only a TEMP table.

Trigger: the application creates that table as "temp"."selection", with the quoted names that SQL builders generate.
The control leaves the schema's name unquoted.
"""

import sqlite3
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, SetupError, check_equal, run_scenario
from support.java_clients import get_java_command

BUSY_TIMEOUT_MS = 5000


def save_beside_idle_connection(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE job(id INTEGER PRIMARY KEY)")
    fleet.add_devices("ana")
    table_name = 'temp."selection"' if is_control else '"temp"."selection"'
    command = get_java_command("SqlClient", fleet.root / "ana")
    with subprocess.Popen(command, text=True, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as application:
        for sql in f"CREATE TABLE {table_name}(id)", "BEGIN DEFERRED", "INSERT INTO selection VALUES (1)", "COMMIT":
            print(sql, file=application.stdin, flush=True)
            reply = application.stdout.readline().strip()
            if reply != "ok":
                raise SetupError(f"{sql}: {reply}")
        try:
            fleet.execute_sql("ana", f"PRAGMA busy_timeout = {BUSY_TIMEOUT_MS}; INSERT INTO job VALUES (1)")
            outcome = "saved"
        except sqlite3.OperationalError as error:
            outcome = str(error)
    check_equal(outcome, "saved", "another process's save after the application's COMMIT")


run_scenario(save_beside_idle_connection)
