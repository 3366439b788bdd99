#!/usr/bin/env python3
"""B9, SCHEMA-5: after a migration renumbers keys, a late edit must reach its own row or be listed."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_true, run_scenario
from support.migrations import count_listed_edits, query_plain_sqlite

SCHEMA = """
CREATE TABLE step(job_id INTEGER, position INTEGER, title TEXT, is_done INTEGER, PRIMARY KEY (job_id, position));
INSERT INTO step VALUES (1, 1, 'open panel', 0), (1, 2, 'clean filter', 0), (1, 3, 'test for gas leak', 0);
"""
LATE_EDIT = "UPDATE step SET is_done = 1 WHERE title = 'clean filter'"
MIGRATION = "PRAGMA syncline_keys = 'REUSE ON step'; UPDATE step SET position = position - 1;"
QUERY = "SELECT title FROM step WHERE is_done"


def renumber_keys(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA)
    fleet.add_devices("a")
    fleet.execute_sql("a", LATE_EDIT)
    if is_control:  # The edit is not late.
        fleet.sync_all()
    fleet.publish_migration(MIGRATION)
    fleet.sync_all()
    fleet.sync_all()
    expected_rows = query_plain_sqlite([SCHEMA, LATE_EDIT, MIGRATION], QUERY)
    listed_counts = {site: count_listed_edits(fleet, site) for site in ("hq", "a")}
    for site, listed_count in listed_counts.items():
        rows = fleet.query_rows(site, QUERY)
        check_true(
            rows == expected_rows or listed_count > 0,
            f"{site}: expected {expected_rows} or a listed edit, got {rows} and listed_counts={listed_counts}",
        )


run_scenario(renumber_keys)
