#!/usr/bin/env python3
"""A local index with an application's collation at headquarters does not refuse an unrelated file (O1, L3, S4).

Trigger: headquarters' application indexes a `local_*` table with a collation that it registers itself. The file reads
only `job`. Release 0.4.0 published it and listed its late edits. The control's index uses NOCASE.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import HEADQUARTERS, Fleet, check_equal, check_true, run_scenario
from support.migrations import count_listed_edits, write_migration

SCHEMA_SQL = """
CREATE TABLE job(id INTEGER PRIMARY KEY, customer_id INTEGER, price INTEGER);
INSERT INTO job VALUES (1, 1, 10);
"""
LOCAL_SQL = """
CREATE TABLE local_label(id INTEGER PRIMARY KEY, name TEXT);
CREATE INDEX local_label_name ON local_label(name COLLATE {});
"""
MIGRATION_SQL = """
CREATE TABLE total(customer_id INTEGER PRIMARY KEY, amount INTEGER);
INSERT INTO total SELECT customer_id, sum(price) FROM job GROUP BY 1;
"""
CORRECTION_TIMEOUT_S = 20


def publish_beside_local_index(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("ana")
    with fleet.open_database(HEADQUARTERS) as connection:
        connection.create_collation("natural_order", lambda left, right: (left > right) - (left < right))
        connection.executescript(LOCAL_SQL.format("NOCASE" if is_control else "natural_order"))
    write_migration(fleet, MIGRATION_SQL)
    result = fleet.run_command("migrate", HEADQUARTERS, fleet.root / "migrations", "--yes", expected_code=None)
    check_equal(result.returncode, 0, f"exit code of migrate ({result.stderr})")

    def is_corrected_or_listed() -> bool:
        is_corrected = fleet.query_rows(HEADQUARTERS, "SELECT amount FROM total") == [(11,)]
        return is_corrected or count_listed_edits(fleet, HEADQUARTERS) > 0

    fleet.execute_sql("ana", "UPDATE job SET price = 11")
    fleet.sync_device("ana")
    deadline = time.monotonic() + CORRECTION_TIMEOUT_S
    while not is_corrected_or_listed() and time.monotonic() < deadline:
        time.sleep(0.5)
    check_true(is_corrected_or_listed(), "the late edit is neither corrected nor listed")


run_scenario(publish_beside_local_index)
