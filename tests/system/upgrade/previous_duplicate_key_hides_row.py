#!/usr/bin/env python3
"""P12, L2, U1: a late row that release 0.4.0 has merged with another row under one key is listed after the upgrade.

Trigger: the late line shares its key with another under a later CREATE UNIQUE INDEX. In the control it has its own.
"""

import json
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.clocks import stop_server
from support.migrations import wait_for_corrections
from fleet import HEADQUARTERS, LAUNCHER, Fleet, check_equal, get_previous_launcher, run_scenario

SCHEMA_SQL = """
CREATE TABLE line(id INTEGER PRIMARY KEY, job_id INTEGER, part_code TEXT, quantity INTEGER);
INSERT INTO line VALUES (1, 11, 'valve', 40);
"""
MIGRATION_SQL = """
CREATE TABLE used_part(job_id INTEGER NOT NULL, part_code TEXT NOT NULL, quantity INTEGER);
INSERT INTO used_part SELECT job_id, part_code, quantity FROM line;
DROP TABLE line;
CREATE UNIQUE INDEX used_part_key ON used_part(job_id, part_code);
"""
REVIEW_TIMEOUT_S = 40


def list_missed_keys(fleet: Fleet, site: str) -> list:
    entries = json.loads(fleet.run_command("quarantine", site, "--json").stdout)["dropped_values"]
    return sorted({tuple(entry["key"]) for entry in entries})


def upgrade_after_correction(fleet: Fleet, is_control: bool) -> None:
    fleet.launcher = get_previous_launcher("0.4.0")
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("ana")
    part_code = "seal" if is_control else "valve"
    fleet.execute_sql("ana", f"INSERT INTO line VALUES (2, 12, 'pump', 1), (3, 11, '{part_code}', 3)")
    fleet.publish_migration(MIGRATION_SQL)
    fleet.sync_device("ana")
    wait_for_corrections(fleet, "ana")

    stop_server(fleet, HEADQUARTERS)
    fleet.launcher = LAUNCHER
    fleet.start_server(HEADQUARTERS)
    expected_keys = [] if is_control else [(3,)]
    deadline = time.monotonic() + REVIEW_TIMEOUT_S
    while list_missed_keys(fleet, HEADQUARTERS) != expected_keys and time.monotonic() < deadline:
        time.sleep(0.5)
    wait_for_corrections(fleet, "ana")
    check_equal(list_missed_keys(fleet, HEADQUARTERS), expected_keys, "the listed lines at headquarters")


run_scenario(upgrade_after_correction)
