#!/usr/bin/env python3
"""CLIENT-1, CLIENT-10: a generated column fails on a default that an INSERT overrides. The INSERT must get a key."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, SetupError, check_equal, run_scenario

SCHEMA_SQL = (
    "CREATE TABLE event(id INTEGER PRIMARY KEY, body TEXT NOT NULL DEFAULT '', kind AS (json_extract(body, '$.kind')))"
)


def insert_with_assigned_key(fleet: Fleet, is_control: bool) -> None:
    try:
        fleet.start_headquarters(SCHEMA_SQL)
    except SetupError as error:
        if "is refused" in str(error):
            return
        raise
    fleet.add_devices("a")
    key = "1" if is_control else "NULL"
    result = fleet.run_command(
        "sql", "a", f"INSERT INTO event(id, body) VALUES ({key}, json_object('kind', 'visit'))", expected_code=None
    )
    check_equal(result.returncode, 0, f"exit code of the INSERT ({result.stderr[:100]})")


run_scenario(insert_with_assigned_key)
