#!/usr/bin/env python3
"""P9: a laptop's offline writes that a migration drops must be listed on that laptop."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_true, run_scenario
from support.migrations import count_listed_edits

SCHEMA = """
CREATE TABLE job(id INTEGER PRIMARY KEY, memo TEXT);
CREATE TABLE expense(id INTEGER PRIMARY KEY, cents INTEGER);
INSERT INTO job VALUES (1, NULL);
"""


def drop_offline_writes(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA)
    fleet.add_devices("author", "other")
    fleet.publish_migration("ALTER TABLE job DROP memo; DROP TABLE expense;")
    fleet.sync_device("other")
    fleet.execute_sql("author", "UPDATE job SET memo = 'gate code 4711'; INSERT INTO expense(cents) VALUES (12900)")
    fleet.sync_all()
    listed_counts = {site: count_listed_edits(fleet, site) for site in ("hq", "other", "author")}
    site = "other" if is_control else "author"  # The control asks a laptop that did not make the writes.
    check_true(listed_counts[site] > 0, f"{site} lists no dropped write: listed_counts={listed_counts}")


run_scenario(drop_offline_writes)
