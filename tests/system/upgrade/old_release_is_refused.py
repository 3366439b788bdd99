#!/usr/bin/env python3
"""P1: a site on 0.4.0 merges nothing that this release wrote. It is told to upgrade, which delivers its edits.

In the control every site runs this release.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.clocks import JOB_SCHEMA_SQL, NOTE_SQL, stop_server
from fleet import LAUNCHER, Fleet, check_equal, check_true, get_previous_launcher, run_scenario, wait_until
from support.sync_processes import try_sync


def refuse_old_release(fleet: Fleet, is_control: bool) -> None:
    fleet.launcher = old_launcher = LAUNCHER if is_control else get_previous_launcher("0.4.0")
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    fleet.add_depot("north")
    fleet.add_devices("old", "upgraded")
    fleet.execute_sql("old", "UPDATE job SET note = 'first' WHERE id = 1")
    fleet.sync_all()
    stop_server(fleet, "hq")
    fleet.launcher = LAUNCHER
    fleet.start_server("hq")
    fleet.execute_sql("upgraded", "UPDATE job SET note = 'second' WHERE id = 1")
    fleet.execute_sql("old", "INSERT INTO job VALUES (9, 'unsent')")
    try_sync(fleet, "upgraded")

    if not is_control:
        results = {"north": try_sync(fleet, "upgraded", "north")}
        fleet.launcher = old_launcher
        results["old"] = try_sync(fleet, "old")
        for site, result in results.items():
            check_equal(result.returncode, 1, f"exit code of a sync between releases ({result.stderr})")
            check_true(f"upgrade Syncline on {site}" in " ".join(result.stderr.split()), result.stderr)
        try_sync(fleet, "old", "north")
        check_equal(fleet.query_rows("old", NOTE_SQL), [("first",)], "note of old before its upgrade")

    fleet.launcher = LAUNCHER
    stop_server(fleet, "north")
    fleet.start_server("north")
    wait_until(lambda: try_sync(fleet, "old").returncode == 0, "old syncs")
    fleet.sync_all()
    fleet.check_all_devices("SELECT note FROM job WHERE id IN (1, 9)", [("second",), ("unsent",)])
    fleet.check_all_devices("SELECT kind, lost_value FROM syncline_conflicts", [])


run_scenario(refuse_old_release)
