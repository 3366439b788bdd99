#!/usr/bin/env python3
"""MERGE-8: violations lists a UNIQUE violation although a CHECK expression raises an error on another merged row."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_true, run_scenario

SCHEMA = """
CREATE TABLE customer(id INTEGER PRIMARY KEY, email TEXT UNIQUE);
CREATE TABLE document(id INTEGER PRIMARY KEY, kind TEXT, body TEXT, CHECK (kind <> 'json' OR json_type(body) = 'object'));
INSERT INTO document VALUES (1, 'text', '{}');
"""


def list_violations(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA)
    fleet.add_devices("a", "b")
    fleet.execute_sql("a", "UPDATE document SET kind = 'json'")
    if not is_control:
        fleet.execute_sql("b", "UPDATE document SET body = 'plain text'")
    for site in fleet.devices:
        fleet.execute_sql(site, "INSERT INTO customer(email) VALUES ('billing@example.com')")
    fleet.sync_all()
    result = fleet.run_command("violations", "a", expected_code=None)
    check_true(
        "customer" in result.stdout,
        f"violations exited with {result.returncode} and omits customer: {result.stderr[-150:]}",
    )


run_scenario(list_violations)
