#!/usr/bin/env python3
"""A file that keeps the newest duplicate by max(rowid) gives plain SQLite's rows for late INSERTs (P12, L6).

Trigger: Ana inserts two readings of one meter on version 1, and the later one has the smaller text key. In the control
the keys ascend.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.migrations import query_plain_sqlite, wait_for_corrections
from fleet import Fleet, run_scenario

SCHEMA_SQL = """
CREATE TABLE reading(uuid TEXT PRIMARY KEY, meter TEXT, value INTEGER);
INSERT INTO reading VALUES ('5c', 'M1', 10);
"""
MIGRATION_SQL = """
DELETE FROM reading WHERE rowid NOT IN (SELECT max(rowid) FROM reading GROUP BY meter);
CREATE UNIQUE INDEX reading_meter ON reading(meter);
"""
QUERY = "SELECT meter, value FROM reading ORDER BY meter"


def insert_two_readings(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("ana")
    first_key, second_key = ("1a", "9f") if is_control else ("9f", "1a")
    edits = [
        f"INSERT INTO reading VALUES ('{first_key}', 'M2', 100)",
        f"INSERT INTO reading VALUES ('{second_key}', 'M2', 200)",
    ]
    for sql in edits:
        fleet.execute_sql("ana", sql)
    fleet.publish_migration(MIGRATION_SQL)
    fleet.sync_device("ana")
    wait_for_corrections(fleet, "ana")
    fleet.sync_all()
    fleet.check_all_devices(QUERY, query_plain_sqlite([SCHEMA_SQL, *edits, MIGRATION_SQL], QUERY))


run_scenario(insert_two_readings)
