#!/usr/bin/env python3
"""CONFLICT-1, SCHEMA-4: a conflict never names a live column or table that the site did not write.

Trigger: a migration drops the written column and gives its name to another one. With `--table` it does so with the
table. Writing the lost value again, as the manual advises, then overwrites unrelated data. The control only drops.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.clocks import run_sync
from fleet import Fleet, check_equal, run_scenario

SCHEMA_SQL = """
CREATE TABLE contact(id INTEGER PRIMARY KEY, phone TEXT, mobile TEXT); INSERT INTO contact VALUES (1, '100', '200');
CREATE TABLE supplier(id INTEGER PRIMARY KEY, phone TEXT); INSERT INTO supplier VALUES (1, '300');
"""
LIVE_NAME_SQL = """
SELECT table_name, column_name, lost_value FROM syncline_conflicts, pragma_table_info(table_name) AS info
WHERE info.name = column_name
"""


def reuse_dropped_name(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("laptop")
    fleet.execute_sql("laptop", "UPDATE contact SET phone = '101'")
    fleet.execute_sql("hq", "UPDATE contact SET phone = '102'")
    fleet.sync_all()
    drops_table = "--table" in sys.argv
    fleet.publish_migration("DROP TABLE contact;" if drops_table else "ALTER TABLE contact DROP phone;")
    if not is_control:
        fleet.publish_migration(
            "ALTER TABLE supplier RENAME TO contact;" if drops_table else "ALTER TABLE contact RENAME mobile TO phone;"
        )
    run_sync(fleet, "laptop")
    check_equal(fleet.query_rows("laptop", LIVE_NAME_SQL), [], "conflicts that name a live column")


run_scenario(reuse_dropped_name)
