#!/usr/bin/env python3
"""B1, A1: a commit of SQLite 3.40 stays, also if another such connection checkpoints.

A checkpoint unmaps the database just after it has read the WAL's header, and the script stops it there.
Trigger: the other connection's write restarts the WAL meanwhile. In the control, that write follows the checkpoint.
"""

import os
import signal
import sqlite3
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, MissingPrerequisite, SetupError, check_equal, run_scenario

LIBRARY_SOURCE_FILE = Path(__file__).resolve().parents[1] / "support/programs/stop_at_munmap.c"
CHECKPOINTER_SOURCE = """
import os, sqlite3, sys
connection = sqlite3.connect(sys.argv[1])
connection.execute("PRAGMA mmap_size = 100000000")
connection.execute("SELECT * FROM job").fetchall()
mapping = next(line for line in open("/proc/self/maps") if line.endswith("/data.db\\n"))
print(flush=True)
input()
os.environ["STOP_AT_MUNMAP"] = mapping.split("-")[0]
connection.execute("PRAGMA wal_checkpoint").fetchall()
"""


def write_beside_checkpoint(fleet: Fleet, is_control: bool) -> None:
    if sqlite3.sqlite_version_info >= (3, 51, 3):
        raise MissingPrerequisite(f"SQLite {sqlite3.sqlite_version} lacks the bug")
    library_file = fleet.root / "stop_at_munmap.so"
    subprocess.run(["gcc", "-shared", "-fPIC", "-o", library_file, LIBRARY_SOURCE_FILE], check=True)
    fleet.start_headquarters("CREATE TABLE job(id INTEGER PRIMARY KEY, photo BLOB); INSERT INTO job VALUES (1, NULL)")
    fleet.add_devices("a")
    with fleet.open_database("a") as writer, subprocess.Popen(
        [sys.executable, "-c", CHECKPOINTER_SOURCE, fleet.root / "a/data.db"],
        env=os.environ | {"LD_PRELOAD": str(library_file)},
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
    ) as checkpointer:
        checkpointer.stdout.readline()
        writer.execute("INSERT INTO job VALUES (2, zeroblob(500000))")
        writer.execute("PRAGMA wal_checkpoint").fetchall()
        print(file=checkpointer.stdin, flush=True)
        if not os.WIFSTOPPED(os.waitpid(checkpointer.pid, os.WUNTRACED)[1]):
            raise SetupError("the checkpoint did not stop")
        try:
            if not is_control:
                writer.execute("INSERT INTO job VALUES (3, NULL)")
        finally:
            checkpointer.send_signal(signal.SIGCONT)
        checkpointer.wait()
        if is_control:
            writer.execute("INSERT INTO job VALUES (3, NULL)")
        writer.execute("INSERT INTO job VALUES (4, NULL)")
    check_equal(fleet.query_rows("a", "SELECT id FROM job"), [(1,), (2,), (3,), (4,)], "the committed rows")


run_scenario(write_beside_checkpoint)
