#!/usr/bin/env python3
"""STATUS-4: a sync fails because no depot is reachable. syncline_status.sync_problem must say so."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario


def read_sync_problem(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT)")
    fleet.add_devices("a")
    fleet.sync_device("a")
    if not is_control:
        fleet.kill_server("hq")
    fleet.run_command("sync", "a", expected_code=0 if is_control else 4)
    check_equal(
        fleet.query_rows("a", "SELECT sync_problem IS NULL FROM syncline_status"),
        [(int(is_control),)],
        "sync_problem IS NULL",
    )


run_scenario(read_sync_problem)
