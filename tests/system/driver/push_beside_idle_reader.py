#!/usr/bin/env python3
"""P1: a committed edit is pushed while its application idles in a transaction that has only read.

The control runs no query after the commit.
"""

import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.java_clients import get_java_command
from fleet import HEADQUARTERS, Fleet, PromiseViolation, SetupError, run_scenario, wait_until


def push_beside_idle_reader(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT); INSERT INTO job VALUES (1, 'new')")
    fleet.add_devices("a")
    statements = ["UPDATE job SET state = 'done'", "COMMIT"] + ([] if is_control else ["SELECT * FROM job"])
    command = get_java_command("IdleAfterStatements", f"{fleet.root / 'a'}?sync=true", *statements)
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as application:
        if application.stdout.readline() != "idle\n":
            raise SetupError("IdleAfterStatements has exited")
        try:
            wait_until(
                lambda: fleet.query_rows(HEADQUARTERS, "SELECT state FROM job") == [("done",)], "the edit arrives", 30
            )
        except SetupError as error:
            raise PromiseViolation(str(error)) from error


run_scenario(push_beside_idle_reader)
