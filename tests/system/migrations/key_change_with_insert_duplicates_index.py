#!/usr/bin/env python3
"""SCHEMA-5, SCHEMA-7: a file that changes a key, creates the local trigger again and inserts one row fires the
trigger for that row only. The control publishes the INSERT separately.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, SetupError, check_equal, run_scenario
from local_objects.suspended_trigger_duplicates_refill import TRIGGER_SQL, start_indexed_fleet


def insert_after_key_change(fleet: Fleet, is_control: bool) -> None:
    start_indexed_fleet(fleet)
    first_sql = """
        CREATE TABLE new_part(id INTEGER, name TEXT PRIMARY KEY);
        INSERT INTO new_part SELECT id, name FROM part;
        DROP TABLE part;
        ALTER TABLE new_part RENAME TO part;
        """ + TRIGGER_SQL.format(
        "part"
    )
    last_sql = "INSERT INTO part VALUES (2, 'valve');"
    is_split = is_control
    if not is_control:
        try:
            fleet.publish_migration(first_sql + last_sql)
        except SetupError as error:
            if "split the file" not in str(error):
                raise
            fleet.schema_version -= 1  # A refusal with a fix keeps the promise; the next file replaces this one.
            is_split = True
    if is_split:
        fleet.publish_migration(first_sql)
        fleet.publish_migration(last_sql)
    fleet.sync_all()
    for site in "hq", "a":
        rows = fleet.query_rows(site, "SELECT part_id FROM local_search ORDER BY 1")
        check_equal(rows, [(1,), (2,)], f"{site}: indexed parts")


run_scenario(insert_after_key_change)
