#!/usr/bin/env python3
"""CLIENT-5: with auto-commit off, the first statement sets user_version. rollback() must undo it."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario
from support.java_clients import run_java


def roll_back_pragma(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT)")
    fleet.add_devices("a")
    statements = ["PRAGMA user_version = 7", "CREATE TABLE local_draft(body TEXT)"]
    if is_control:
        statements.reverse()
    run_java("RunStatements", fleet.root / "a", "setAutoCommit(false)", *statements, "rollback()")
    check_equal(fleet.query_rows("a", "PRAGMA user_version"), [(0,)], "user_version after rollback()")


run_scenario(roll_back_pragma)
