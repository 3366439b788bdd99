#!/usr/bin/env python3
"""SCHEMA-5, SCHEMA-14: if a file replaces a local trigger by one of another name between two data statements,
only one of them fires for each row. The control publishes the last INSERT separately.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario
from local_objects.suspended_trigger_duplicates_refill import TRIGGER_SQL, start_indexed_fleet


def rename_trigger_between_statements(fleet: Fleet, is_control: bool) -> None:
    start_indexed_fleet(fleet)
    first_sql = """
        INSERT INTO part VALUES (2, 'valve');
        DROP TRIGGER local_part_insert;
        ALTER TABLE part RENAME TO item;
        """ + TRIGGER_SQL.format(
        "item"
    )
    last_sql = "INSERT INTO item VALUES (3, 'boiler');"
    for sql in (first_sql, last_sql) if is_control else (first_sql + last_sql,):
        fleet.publish_migration(sql)
    fleet.sync_all()
    for site in "hq", "a":
        rows = fleet.query_rows(site, "SELECT part_id FROM local_search ORDER BY 1")
        check_equal(rows, [(1,), (2,), (3,)], f"{site}: indexed parts")


run_scenario(rename_trigger_between_statements)
