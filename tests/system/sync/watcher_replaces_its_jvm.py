#!/usr/bin/env python3
"""P1, P7: `sync --watch` on a large replica merges its first part with the quick compiler, and then continues in a JVM
with the optimizing one. The process id stays, no descriptor leaks, and every edit arrives in both directions."""

import os
import signal
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import HEADQUARTERS, Fleet, check_equal, check_true, run_scenario, wait_until

# Above the first part of a pull, so that the second JVM must pull the rest.
TRANSACTION_COUNT = 3
TRANSACTION_ROW_COUNT = 250_000


def is_first_jvm(process: subprocess.Popen[bytes]) -> bool:
    return b"first-merge.options" in Path(f"/proc/{process.pid}/cmdline").read_bytes()


def count_jar_descriptors(process: subprocess.Popen[bytes]) -> int:
    links = [os.path.realpath(path) for path in Path(f"/proc/{process.pid}/fd").iterdir()]
    return sum(Path(link).name.startswith("syncline-cli-") for link in links)


def start_watcher(fleet: Fleet) -> subprocess.Popen[bytes]:
    with open(fleet.root / "watcher.log", "wb") as log_file:
        fleet.servers["watcher"] = subprocess.Popen(
            [fleet.launcher, "sync", "--watch", fleet.root / "a"],
            stdout=log_file,
            stderr=log_file,
            start_new_session=True,
        )
    return fleet.servers["watcher"]


def replace_jvm(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE reading(id INTEGER PRIMARY KEY)")
    fleet.add_devices("a", "b")
    if not is_control:
        fleet.execute_sql("a", "CREATE TABLE local_padding AS SELECT zeroblob(270000000)")
    for index in range(TRANSACTION_COUNT):
        start = index * TRANSACTION_ROW_COUNT + 1
        fleet.execute_sql(
            "b",
            f"""WITH RECURSIVE n(i) AS (SELECT {start} UNION ALL SELECT i + 1 FROM n LIMIT {TRANSACTION_ROW_COUNT})
            INSERT INTO reading SELECT i FROM n""",
        )
        fleet.sync_device("b")
    fleet.execute_sql("a", "INSERT INTO reading VALUES (-1)")

    watcher = start_watcher(fleet)
    if not is_control:
        wait_until(lambda: is_first_jvm(watcher), "the first JVM started")
    expected_rows = [(TRANSACTION_COUNT * TRANSACTION_ROW_COUNT + 1,)]
    wait_until(lambda: fleet.query_rows("a", "SELECT count(*) FROM reading") == expected_rows, "a had every row", 300)
    wait_until(lambda: not is_first_jvm(watcher), "the watcher replaced its JVM", 120)
    fleet.execute_sql("a", "INSERT INTO reading VALUES (-2)")
    wait_until(
        lambda: fleet.query_rows(HEADQUARTERS, "SELECT id FROM reading WHERE id < 0") == [(-2,), (-1,)],
        "headquarters had the edits of a",
        300,
    )
    check_true(count_jar_descriptors(watcher) <= 1, "the second JVM has only its own descriptors")
    check_equal(watcher.poll(), None, "the watcher's exit code")

    watcher.send_signal(signal.SIGTERM)
    watcher.wait(60)
    fleet.kill_server(HEADQUARTERS)
    watcher = start_watcher(fleet)
    wait_until(lambda: b"sync failed" in (fleet.root / "watcher.log").read_bytes(), "the offline watcher failed")
    check_equal(is_first_jvm(watcher), not is_control, "whether the offline watcher has its first JVM")
    fleet.start_server(HEADQUARTERS)
    wait_until(lambda: not is_first_jvm(watcher), "the reconnected watcher replaced its JVM", 120)
    check_equal(watcher.poll(), None, "the reconnected watcher's exit code")


run_scenario(replace_jvm)
