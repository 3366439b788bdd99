#!/usr/bin/env python3
"""L4, P12, U1: a correction does not insert a row that a migrated site has deleted before the upgrade.

The file adds a default line to each job that has none. Ben, who has migrated, deletes the line of job 2, and Ana later
deletes it on the old version. The upgraded headquarters corrects her edit.
Trigger: headquarters still runs 0.4.0 when it merges Ben's DELETE. In the control it is upgraded before that.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.clocks import stop_server
from support.migrations import wait_for_corrections
from fleet import HEADQUARTERS, LAUNCHER, Fleet, check_equal, get_previous_launcher, run_scenario

SCHEMA_SQL = """
CREATE TABLE job(id INTEGER PRIMARY KEY);
CREATE TABLE line(job_id INTEGER REFERENCES job, line_number INTEGER, price INTEGER, PRIMARY KEY(job_id, line_number));
INSERT INTO job VALUES (1), (2);
INSERT INTO line VALUES (2, 1, 70);
"""
MIGRATION_SQL = "INSERT INTO line SELECT id, 1, 50 FROM job WHERE id NOT IN (SELECT job_id FROM line);"
DELETE_SQL = "DELETE FROM line WHERE job_id = 2"


def upgrade_fleet(fleet: Fleet) -> None:
    stop_server(fleet, HEADQUARTERS)
    fleet.launcher = LAUNCHER
    fleet.start_server(HEADQUARTERS)


def delete_on_both_versions(fleet: Fleet, is_control: bool) -> None:
    fleet.launcher = get_previous_launcher("0.4.0")
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("ana", "ben")
    fleet.publish_migration(MIGRATION_SQL)
    fleet.sync_device("ben")
    if is_control:
        upgrade_fleet(fleet)
    for site in "ben", "ana":
        fleet.execute_sql(site, DELETE_SQL)
        fleet.sync_device(site)
        wait_for_corrections(fleet, site)
        if fleet.launcher != LAUNCHER:
            upgrade_fleet(fleet)
    fleet.sync_device("ben")
    check_equal(fleet.query_rows("ben", "SELECT * FROM line ORDER BY 1"), [(1, 1, 50)], "the lines at site=ben")


run_scenario(delete_on_both_versions)
