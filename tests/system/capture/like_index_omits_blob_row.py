#!/usr/bin/env python3
"""A1, B4: Debian's SQLite is built with LIKE_DOESNT_MATCH_BLOBS, and must find its own row through a partial index with LIKE.

Trigger: the application binds bytes to a TEXT column. The control binds a string.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, MissingPrerequisite, check_equal, run_scenario

SCHEMA_SQL = """
CREATE TABLE job(id INTEGER PRIMARY KEY, technician TEXT, note TEXT);
CREATE INDEX job_visible ON job(technician) WHERE note NOT LIKE 'test%';
"""
LOOKUP_SQL = "SELECT id FROM job WHERE technician = 'ana' AND note NOT LIKE 'test%'"


def query_through_partial_index(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("a", "b")
    if fleet.query_rows("a", "SELECT sqlite_compileoption_used('LIKE_DOESNT_MATCH_BLOBS')") != [(1,)]:
        raise MissingPrerequisite("Python's SQLite lacks LIKE_DOESNT_MATCH_BLOBS")
    with fleet.open_database("a") as connection:
        connection.execute(
            "INSERT INTO job VALUES (1, 'ana', ?)", ["tested the pump" if is_control else b"tested the pump"]
        )
    expected_rows = fleet.query_rows("a", LOOKUP_SQL)
    for site in "ab":
        print(site, fleet.run_command("sync", site).stderr)
    outcome = {
        site: (fleet.query_rows(site, LOOKUP_SQL), fleet.query_rows(site, "PRAGMA integrity_check")) for site in "ab"
    }
    check_equal(
        outcome, {site: (expected_rows, [("ok",)]) for site in "ab"}, "lookup and integrity_check after the sync"
    )


run_scenario(query_through_partial_index)
