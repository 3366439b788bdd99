#!/usr/bin/env python3
"""P7, OPS-10: renaming a column of a local table must not stop merges.

Trigger: a replicated table has over ten double-quoted strings, one of which also occurs single-quoted.
The control renames nothing.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.java_clients import start_application
from fleet import Fleet, check_equal, run_scenario


def rename_local_column(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(
        "CREATE TABLE job(id INTEGER PRIMARY KEY,"
        """ state TEXT DEFAULT 'open' CHECK (state IN ("open", "assigned", "started", "done", "billed", "void")),"""
        """ priority TEXT CHECK (priority IN ("none", "low", "normal", "high", "urgent")))"""
    )
    fleet.add_devices("a")
    with start_application(fleet, "a") as call_application:
        call_application("connect", "c", "")
        call_application("execute", "c", "CREATE TABLE local_draft(body)")
        if not is_control:
            call_application("execute", "c", "ALTER TABLE local_draft RENAME COLUMN body TO content")
    fleet.execute_sql("hq", "INSERT INTO job(id) VALUES (1)")
    result = fleet.run_command("sync", "a", expected_code=None)
    check_equal(result.returncode, 0, f"exit code of sync ({result.stderr})")


run_scenario(rename_local_column)
