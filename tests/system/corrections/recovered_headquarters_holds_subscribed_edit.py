#!/usr/bin/env python3
"""P7, P12, X4: a subscribed laptop's late edit merges after `recover` has replaced data.db of headquarters.

Trigger: the migration is 13 days old, so Ana, whose snapshot replaces the file, has collected timestamps. Ben's snapshot
cannot return those of other partitions, so his edit is listed. In the control it is 2 days old, and is corrected.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import HEADQUARTERS, Fleet, check_equal, check_true, run_scenario
from support.migrations import list_dropped_values
from support.partitions import start_regional_fleet
from support.recovered_headquarters import follow_runbook, recover_after_migration

MIGRATION_SQL = """
CREATE TABLE copy(region TEXT NOT NULL, id INTEGER NOT NULL, state TEXT, PRIMARY KEY(region, id));
INSERT INTO copy SELECT region, id, state FROM job;
"""
JOB_QUERY = "SELECT id, state FROM job WHERE region = 'northland' ORDER BY id"


def merge_late_edit(fleet: Fleet, is_control: bool) -> None:
    start_regional_fleet(fleet, ben="northland")
    fleet.run_command("join", "ben", "--credentials", fleet.root / "ben.credentials")
    fleet.devices.append("ben")
    fleet.add_devices("ana")
    fleet.sync_all()
    fleet.publish_migration(MIGRATION_SQL)
    clocks = recover_after_migration(fleet, is_collected=not is_control)
    clocks.execute_sql("ben", "INSERT INTO job VALUES ('northland', 2, 'late')")

    check_equal(follow_runbook(fleet), [(0, 2), (0, 2)], "the exit code of sync and the schema version of ben and ana")
    for site in HEADQUARTERS, "ben", "ana":
        check_equal(fleet.query_rows(site, JOB_QUERY), [(1, "day 1"), (2, "late")], f"jobs at {site=}")
    for site in HEADQUARTERS, "ben":
        is_corrected = fleet.query_rows(site, "SELECT state FROM copy WHERE id = 2") == [("late",)]
        is_listed = [entry["values"] for entry in list_dropped_values(fleet, site)] == [{"state": "late"}]
        check_true(is_corrected != is_listed, f"{site=} has {is_corrected=} and {is_listed=}, expected exactly one")


run_scenario(merge_late_edit)
