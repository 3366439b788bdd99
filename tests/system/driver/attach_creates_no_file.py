#!/usr/bin/env python3
"""ATTACH creates a database that does not exist, as in sqlite-jdbc.

The control creates an empty file first.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario
from support.java_clients import start_application


def attach_new_database(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE job(id INTEGER PRIMARY KEY)")
    fleet.add_devices("a")
    report_file = fleet.root / "report.db"
    if is_control:
        report_file.touch()
    with start_application(fleet, "a") as call_application:
        call_application("connect", "main", "")
        check_equal(call_application("execute", "main", f"ATTACH '{report_file}' AS report"), "0", "result of ATTACH")


run_scenario(attach_new_database)
