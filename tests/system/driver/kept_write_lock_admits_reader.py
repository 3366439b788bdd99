#!/usr/bin/env python3
"""A read-only client cannot lock the wal-index's write-lock byte during a driver's transaction.

A client without write access to data.db-shm tries that read lock when it sees a half-written header. If it gets it,
it fails with SQLITE_READONLY_RECOVERY. Trigger: the driver writes. The control writes with a plain client.
"""

import fcntl
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario
from support.java_clients import get_java_command

WRITE_LOCK_OFFSET = 120
PLAIN_CLIENT_SOURCE = """
import sqlite3, sys
connection = sqlite3.connect(sys.argv[1] + "/data.db", isolation_level=None)
for sql in sys.stdin:
    connection.execute(sql)
    print("ok", flush=True)
"""


def can_lock_shared(fleet: Fleet) -> bool:
    with open(fleet.root / "ana/data.db-shm", "rb") as file:
        try:
            fcntl.lockf(file, fcntl.LOCK_SH | fcntl.LOCK_NB, 1, WRITE_LOCK_OFFSET)
            return True
        except BlockingIOError:
            return False


def probe_write_lock(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE job(id INTEGER PRIMARY KEY)")
    fleet.add_devices("ana")
    directory = fleet.root / "ana"
    command = [sys.executable, "-c", PLAIN_CLIENT_SOURCE, directory]
    with subprocess.Popen(
        command if is_control else get_java_command("SqlClient", directory),
        text=True,
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
    ) as client:
        for sql in "BEGIN IMMEDIATE", "INSERT INTO job VALUES (1)":
            print(sql, file=client.stdin, flush=True)
            check_equal(client.stdout.readline(), "ok\n", f"the reply to {sql=}")
        check_equal(can_lock_shared(fleet), False, "whether another process gets the read lock before the commit")
        print("COMMIT", file=client.stdin, flush=True)
        check_equal(client.stdout.readline(), "ok\n", "the reply to COMMIT")
        fleet.execute_sql("ana", "INSERT INTO job VALUES (2)")


run_scenario(probe_write_lock)
