#!/usr/bin/env python3
"""A3: the driver accepts DDL on TEMP objects, also if they do not exist yet when the call starts.

The control qualifies the names with `temp`.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario
from support.java_clients import start_application


def run_temporary_definitions(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE job(id INTEGER PRIMARY KEY)")
    fleet.add_devices("a")
    prefix = "temp." if is_control else ""
    scripts = [
        f"DROP TABLE IF EXISTS {prefix}selection",
        f"CREATE TEMP TABLE selection(id); CREATE INDEX {prefix}selection_id ON selection(id)",
    ]
    with start_application(fleet, "a") as call_application:
        call_application("connect", "main", "")
        check_equal([call_application("execute", "main", sql) for sql in scripts], ["0", "0"], "the update counts")


run_scenario(run_temporary_definitions)
