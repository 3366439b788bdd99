#!/usr/bin/env python3
"""STATUS-5: a laptop reports dropped capture triggers and has unsent writes. fleet --not-synced-since must list it."""

import datetime
import json
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, HEADQUARTERS, check_true, run_scenario
from support.recovery import JOB_SQL, drop_capture_triggers


def list_unsynced_sites(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SQL)
    fleet.add_devices("a")
    drop_capture_triggers(fleet, "a", "job")
    fleet.execute_sql("a", "UPDATE job SET price = 11 WHERE id = 1")
    start_time = datetime.datetime.now(datetime.timezone.utc).isoformat()
    if not is_control:
        fleet.run_command("sync", "a", expected_code=1)  # An incomplete round that pushes nothing.
    report = json.loads(fleet.run_command("fleet", HEADQUARTERS, "--not-synced-since", start_time, "--json").stdout)
    names = [site["name"] for site in report["sites"]]
    check_true("a" in names, f"site a has a write that no depot has, and the listed sites are {names}")


run_scenario(list_unsynced_sites)
