#!/usr/bin/env python3
"""L4: a correction does not delete a row to which the new schema has written a foreign key.

The parent key is NOCASE. Ben, who has migrated, adds a visit to the job 'j1' and spells it 'J1', which SQLite accepts.
Ana then syncs her late cancellation. The control spells the reference 'j1'.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario
from support.migrations import count_listed_edits, wait_for_corrections

SCHEMA_SQL = """
CREATE TABLE job(id TEXT PRIMARY KEY COLLATE NOCASE, state TEXT);
CREATE TABLE visit(id INTEGER PRIMARY KEY, job_id TEXT REFERENCES job);
INSERT INTO job VALUES ('j1', 'open'), ('j2', 'open');
"""


def reference_with_other_case(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("ana", "ben")
    fleet.execute_sql("ana", "UPDATE job SET state = 'cancelled' WHERE id = 'j1'")
    fleet.publish_migration("DELETE FROM job WHERE state = 'cancelled';")
    fleet.sync_device("ben")
    fleet.execute_sql(
        "ben", f"PRAGMA foreign_keys = ON; INSERT INTO visit VALUES (1, '{'j1' if is_control else 'J1'}')"
    )
    for site in "ben", "ana":
        fleet.sync_device(site)
        wait_for_corrections(fleet, site)
    fleet.sync_all()

    entry_counts = {site: count_listed_edits(fleet, site) for site in ("hq", "ana", "ben")}
    violations = fleet.query_rows("ben", "PRAGMA foreign_key_check")
    check_equal(
        fleet.query_rows("ben", "SELECT id FROM job ORDER BY 1"),
        [("j1",), ("j2",)],
        f"jobs at site=ben, with {entry_counts=} and {violations=}",
    )


run_scenario(reference_with_other_case)
