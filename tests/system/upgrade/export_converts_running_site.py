#!/usr/bin/env python3
"""UPGRADE-1: export must not convert data.db while a server of release 0.5.0 has the directory open."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, HEADQUARTERS, LAUNCHER, check_equal, get_previous_launcher, run_scenario
from support.recovery import JOB_SQL

MERGE_TIMEOUT_S = 20


def export_beside_previous_release(fleet: Fleet, is_control: bool) -> None:
    fleet.launcher = get_previous_launcher("0.5.0")
    fleet.start_headquarters(JOB_SQL)
    fleet.add_devices("a")
    fleet.launcher = LAUNCHER
    fleet.run_command("backup" if is_control else "export", HEADQUARTERS, fleet.root / "output", expected_code=None)

    fleet.launcher = get_previous_launcher("0.5.0")
    fleet.execute_sql("a", "UPDATE job SET price = 11 WHERE id = 1")
    fleet.sync_device("a")
    query = "SELECT price FROM job WHERE id = 1"
    deadline = time.monotonic() + MERGE_TIMEOUT_S
    while fleet.query_rows(HEADQUARTERS, query) != [(11,)] and time.monotonic() < deadline:
        time.sleep(0.5)
    check_equal(fleet.query_rows(HEADQUARTERS, query), [(11,)], "the running server merges an acknowledged edit")


run_scenario(export_beside_previous_release)
