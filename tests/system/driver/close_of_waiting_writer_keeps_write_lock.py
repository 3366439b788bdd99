#!/usr/bin/env python3
"""A4, P7: a closed driver connection holds no lock.

Trigger: another thread closes the connection while its INSERT waits for the write lock, and a second connection stays
open. The control closes it after the INSERT has returned.
"""

import sqlite3
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, SetupError, check_equal, run_scenario
from support.java_clients import get_java_command

ATTEMPT_COUNT = 3
BUSY_TIMEOUT_MS = 5000
CLOSE_DELAY_S = 1


def expect_line(application: subprocess.Popen[str], expected: str) -> None:
    line = application.stdout.readline().strip()
    if line != expected:
        raise SetupError(f"expected {expected!r}, got {line!r}")


def save_after_close(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE job(id INTEGER PRIMARY KEY)")
    fleet.add_devices("ana")
    command = get_java_command("CloseWaitingWriter", fleet.root / "ana", is_control)
    for attempt_index in range(ATTEMPT_COUNT):
        with subprocess.Popen(command, text=True, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as application:
            expect_line(application, "connected")
            with fleet.open_database("ana") as connection:
                connection.execute("BEGIN IMMEDIATE")
                print(file=application.stdin, flush=True)
                expect_line(application, "waiting")
                time.sleep(CLOSE_DELAY_S)
                connection.execute("COMMIT")
            expect_line(application, "closed")
            try:
                fleet.execute_sql("ana", f"PRAGMA busy_timeout = {BUSY_TIMEOUT_MS}; INSERT INTO job DEFAULT VALUES")
                outcome = "saved"
            except sqlite3.OperationalError as error:
                outcome = str(error)
        check_equal(outcome, "saved", f"another process's save after close() ({attempt_index=})")


run_scenario(save_after_close)
