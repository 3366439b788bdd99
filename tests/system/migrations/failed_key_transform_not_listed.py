#!/usr/bin/env python3
"""SCHEMA-5: a late INSERT on whose key a transform fails must be listed as missed_migration."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_true, run_scenario
from support.migrations import count_listed_edits

SCHEMA = """
CREATE TABLE job(code TEXT PRIMARY KEY, code_copy TEXT) STRICT;
INSERT INTO job VALUES ('J1', 'J1');
"""


def fail_on_late_key(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA)
    fleet.add_devices("a")
    fleet.execute_sql("a", "INSERT INTO job VALUES ('J2b', 'J2b')")
    input_column = "code_copy" if is_control else "code"
    fleet.publish_migration(
        f"ALTER TABLE job ADD number INTEGER DEFAULT 0; UPDATE job SET number = substr({input_column}, 2);"
    )
    fleet.sync_all()
    listed_counts = {site: count_listed_edits(fleet, site) for site in ("hq", "a")}
    rows = fleet.query_rows("hq", "SELECT code, number FROM job")
    check_true(all(listed_counts.values()), f"hq has rows={rows} and listed_counts={listed_counts}")


run_scenario(fail_on_late_key)
