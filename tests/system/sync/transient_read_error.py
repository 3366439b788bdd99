#!/usr/bin/env python3
"""P7, B1: sync resumes after transient read errors, when data.db is intact and an application keeps it open.

During one sync, strace makes every third read of data.db fail with EIO. The control injects ETIMEDOUT instead.
"""

import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, SetupError, check_equal, run_scenario


def sync_after_read_errors(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT);")
    fleet.add_devices("a")
    with fleet.open_database("a") as connection:
        connection.execute("INSERT INTO job VALUES (1, 'done')")
        trace_file = fleet.root / "trace.txt"
        subprocess.run(
            [
                "strace",
                "-f",
                "--seccomp-bpf",
                "-o",
                trace_file,
                "-P",
                fleet.root / "a/data.db",
                "-e",
                "trace=pread64",
                "-e",
                f"inject=pread64:error={'ETIMEDOUT' if is_control else 'EIO'}:when=3+3",
                fleet.launcher,
                "sync",
                fleet.root / "a",
            ],
            capture_output=True,
            timeout=100,
        )
        if "INJECTED" not in trace_file.read_text():
            raise SetupError("strace injected no error")
        check_equal(connection.execute("PRAGMA integrity_check").fetchall(), [("ok",)], "integrity_check")
        results = [fleet.run_command("sync", "a", expected_code=None) for _ in range(3)]
        check_equal(results[-1].returncode, 0, f"exit code of the third sync after the fault ({results[-1].stderr})")


run_scenario(sync_after_read_errors)
