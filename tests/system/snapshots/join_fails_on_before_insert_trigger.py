#!/usr/bin/env python3
"""P7, MERGE-6: a site can join a fleet whose full-text index has a BEFORE INSERT trigger for REPLACE."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_true, run_scenario
from support.sample_schemas import FULL_TEXT_MIGRATION, JOB_SCHEMA, REPLACE_TRIGGER, SEARCH_QUERY


def join_after_migration(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SCHEMA)
    table_sql, trigger_sql = FULL_TEXT_MIGRATION.split(";", 1)
    if is_control:
        fleet.publish_migration(FULL_TEXT_MIGRATION)
    elif "--trigger-last" in sys.argv:  # The join then succeeds with an empty index.
        fleet.publish_migration(FULL_TEXT_MIGRATION + REPLACE_TRIGGER)
    else:
        fleet.publish_migration(f"{table_sql};{REPLACE_TRIGGER}{trigger_sql}")
    credentials = fleet.root / "a.credentials"
    fleet.run_command(
        "enroll", "hq", "--name", "a", "--role", "device", "--depot", fleet.addresses["hq"], "--output", credentials
    )
    result = fleet.run_command("join", "a", "--credentials", credentials, expected_code=None)
    check_true(result.returncode == 0, f"join exits {result.returncode}: {result.stderr}")
    fleet.devices.append("a")
    fleet.check_all_devices(SEARCH_QUERY, [(1,), (3,)])


run_scenario(join_after_migration)
