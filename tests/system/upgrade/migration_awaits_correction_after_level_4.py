#!/usr/bin/env python3
"""P4: a laptop keeps showing its own late edit when it applies a corrected migration of an upgraded headquarters.

Trigger: the fleet has the stored feature level 4, because one laptop has not synced since release 0.4.0. The depot and
the laptop `previous` still run 0.5.0. In the control that laptop has synced, so 0.5.0 has raised the level to 5.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import LAUNCHER, Fleet, check_equal, get_previous_launcher, run_scenario, wait_until
from support.migrations import VERSION_QUERY
from support.sync_processes import stop_server

SCHEMA_SQL = "CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT); INSERT INTO job VALUES (1, 'new'), (2, 'new');"
MIGRATION_SQL = """
CREATE TABLE state(id INTEGER PRIMARY KEY, code TEXT UNIQUE);
INSERT INTO state(code) SELECT DISTINCT state FROM job;
ALTER TABLE job ADD state_id INTEGER REFERENCES state;
UPDATE job SET state_id = (SELECT id FROM state WHERE code = job.state);
ALTER TABLE job DROP state;
"""
STATE_QUERIES = {
    1: "SELECT state FROM job WHERE id = {}",
    2: "SELECT code FROM job LEFT JOIN state ON state.id = state_id WHERE job.id = {}",
}


def restart_headquarters(fleet: Fleet, launcher: Path) -> None:
    stop_server(fleet, "hq")
    fleet.launcher = launcher
    fleet.start_server("hq")


def sync_and_check_own_edit(fleet: Fleet, site: str, job_id: int) -> bool:
    """Return whether `site` has migrated."""
    fleet.sync_device(site, "north")
    [(version,)] = fleet.query_rows(site, VERSION_QUERY)
    check_equal(fleet.query_rows(site, STATE_QUERIES[version].format(job_id)), [(site,)], f"{site=} at {version=}")
    return version == 2


def migrate_with_own_edits(fleet: Fleet, is_control: bool) -> None:
    launchers = {"current": LAUNCHER, "previous": get_previous_launcher("0.5.0")}
    fleet.launcher = get_previous_launcher("0.4.0")
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("absent")
    restart_headquarters(fleet, launchers["previous"])
    if is_control:
        fleet.sync_device("absent")
    expected_level = 5 if is_control else 4
    wait_until(lambda: fleet.get_status("hq")["feature_level"] == expected_level, f"hq has {expected_level=}")
    fleet.add_depot("north")
    fleet.add_devices(*launchers)
    restart_headquarters(fleet, LAUNCHER)
    for job_id, site in enumerate(launchers, 1):
        fleet.execute_sql(site, f"UPDATE job SET state = '{site}' WHERE id = {job_id}")
    fleet.publish_migration(MIGRATION_SQL)
    wait_until(lambda: fleet.query_rows("north", VERSION_QUERY) == [(2,)], "north migrates")
    for job_id, site in enumerate(launchers, 1):
        fleet.launcher = launchers[site]
        wait_until(lambda: sync_and_check_own_edit(fleet, site, job_id), f"{site} migrates")


run_scenario(migrate_with_own_edits)
