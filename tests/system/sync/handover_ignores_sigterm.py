#!/usr/bin/env python3
"""`sync --watch` exits on SIGTERM, also while it replaces its JVM after the first merge of a large replica.

Trigger: the signal arrives just before the `execve`, which `strace` delays. In the control it arrives after the second JVM's round.
"""

import os
import signal
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_true, run_scenario, wait_until
from support.depot_links import poll_until
from support.sync_processes import JOB_SQL, format_series, read_log

LARGE_REPLICA_MIB = 256
EXECVE_DELAY_S = 5
TIMEOUT_S = 120


def terminate_during_handover(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SQL)
    fleet.add_devices("van")
    fleet.execute_sql(
        "van",
        f"""CREATE TABLE local_photo(content BLOB);
        {format_series(LARGE_REPLICA_MIB)} INSERT INTO local_photo SELECT zeroblob(1 << 20) FROM series;
        PRAGMA wal_checkpoint(TRUNCATE);""",
    )
    injection = f"inject=execve:delay_enter={EXECVE_DELAY_S}s"
    tracer = ["strace", "-f", "-P", "/bin/sh", "-e", "trace=execve", "-e", "signal=none", "-e", injection]
    with open(fleet.root / "watch.log", "wb") as log_file:
        process = fleet.servers["watch"] = subprocess.Popen(
            [*tracer, fleet.launcher, "sync", fleet.root / "van", "--watch"],
            stdin=subprocess.DEVNULL,
            stdout=log_file,
            stderr=log_file,
            start_new_session=True,
        )
    wait_until(lambda: 'execve("/bin/sh"' in read_log(fleet, "watch"), "the watcher calls execve", TIMEOUT_S)
    if is_control:
        wait_until(lambda: read_log(fleet, "watch").count("Synced with") == 2, "a second round ends", TIMEOUT_S)
    os.kill(int(Path(f"/proc/{process.pid}/task/{process.pid}/children").read_text()), signal.SIGTERM)
    check_true(poll_until(lambda: process.poll() is not None, 60), "the watcher still runs 60 s after SIGTERM")


run_scenario(terminate_during_handover)
