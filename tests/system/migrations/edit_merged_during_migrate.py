#!/usr/bin/env python3
"""P1, SCHEMA-5: an edit that headquarters merges while `migrate` runs must be applied or listed."""

import contextlib
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, SetupError, check_true, run_scenario, wait_until
from support.migrations import count_listed_edits, hold_migrate_prompt, query_plain_sqlite

SCHEMA = """
CREATE TABLE part(id INTEGER PRIMARY KEY, code TEXT NOT NULL, stock INTEGER);
INSERT INTO part VALUES (1, 'P1', 10), (2, 'P2', 20);
"""
EDITS = """
UPDATE part SET stock = 7 WHERE id = 1;
DELETE FROM part WHERE id = 2;
INSERT INTO part VALUES (3, 'P3', 30);
"""
MIGRATION = """
CREATE TABLE new_part(code TEXT PRIMARY KEY, stock INTEGER);
INSERT INTO new_part SELECT code, stock FROM part;
DROP TABLE part;
ALTER TABLE new_part RENAME TO part;
"""
QUERY = "SELECT code, stock FROM part ORDER BY code"


def sync_during_migrate(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA)
    fleet.add_devices("a")
    fleet.execute_sql("a", EDITS)
    with hold_migrate_prompt(fleet, MIGRATION):
        if not is_control:  # The control syncs only after `migrate` has exited.
            fleet.sync_device("a")
            with contextlib.suppress(SetupError):  # A fix may postpone the merge.
                wait_until(lambda: ("P3", 30) in fleet.query_rows("hq", QUERY), "hq merges the edits", 15)
    fleet.sync_all()
    fleet.sync_all()
    expected_rows = query_plain_sqlite([SCHEMA, EDITS, MIGRATION], QUERY)
    listed_counts = {site: count_listed_edits(fleet, site) for site in ("hq", "a")}
    for site, listed_count in listed_counts.items():
        rows = fleet.query_rows(site, QUERY)
        check_true(
            rows == expected_rows or listed_count > 0,
            f"{site}: expected {expected_rows} or listed edits, got {rows} and listed_counts={listed_counts}",
        )


run_scenario(sync_during_migrate)
