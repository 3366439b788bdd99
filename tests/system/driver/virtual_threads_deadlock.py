#!/usr/bin/env python3
"""P7: every transaction commits, although more threads wait for the write lock than the JVM has carrier threads.

Trigger: the threads are virtual, which needs Java 21 or later in /usr/lib/jvm. The control uses platform threads.
"""

import os
import re
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, MissingPrerequisite, check_equal, run_scenario
from support.java_clients import run_java

CONNECTION_COUNT = 6
BEGIN_STATEMENTS = ["BEGIN IMMEDIATE", "BEGIN DEFERRED"]


def find_java_directory() -> Path:
    for release_file in sorted(Path("/usr/lib/jvm").glob("*/release")):
        version = re.search(r'JAVA_VERSION="(\d+)', release_file.read_text())
        if version and int(version[1]) >= 21 and (release_file.parent / "bin/javac").exists():
            return release_file.parent / "bin"
    raise MissingPrerequisite("/usr/lib/jvm has no JDK 21 or later")


def save_in_threads(fleet: Fleet, is_control: bool) -> None:
    java_directory = find_java_directory()
    fleet.start_headquarters("CREATE TABLE job(id INTEGER PRIMARY KEY, revision INT); INSERT INTO job VALUES (1, 0);")
    fleet.add_devices("ana")
    os.environ["PATH"] = f"{java_directory}:{os.environ['PATH']}"
    os.environ["JDK_JAVA_OPTIONS"] = f"-XX:ActiveProcessorCount={CONNECTION_COUNT // 3}"
    factory_name = "newCachedThreadPool" if is_control else "newVirtualThreadPerTaskExecutor"
    for run_count, begin_sql in enumerate(BEGIN_STATEMENTS, 1):
        output = run_java("SaveInVirtualThreads", fleet.root / "ana", factory_name, begin_sql)
        outcome = output["has_finished"], fleet.query_rows("ana", "SELECT revision FROM job")
        check_equal(outcome, ("true", [(run_count * CONNECTION_COUNT,)]), f"the commits with {begin_sql=}")


run_scenario(save_in_threads)
