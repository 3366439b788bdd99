#!/usr/bin/env python3
"""A missed write becomes an edit if the table's copy cannot precede a transform (X6, B1).

Trigger: an earlier migration backfilled a column. Ana applied it, wrote that column and synced before she rebuilt the
table, and no other site has written anything. In the control the migration adds the column without a backfill.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario

COLUMNS_SQL = "(id TEXT PRIMARY KEY NOT NULL, hours INTEGER, price INTEGER)"


def update_backfilled_column(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(
        "CREATE TABLE job(id TEXT PRIMARY KEY NOT NULL, hours INTEGER); INSERT INTO job VALUES ('a', 1), ('b', 2);"
    )
    backfill_sql = "" if is_control else "UPDATE job SET price = hours * 50;"
    fleet.publish_migration(f"ALTER TABLE job ADD COLUMN price INTEGER; {backfill_sql}")
    fleet.add_devices("ana", "ben")
    fleet.execute_sql("ana", "UPDATE job SET price = 60 WHERE id = 'a'")
    fleet.sync_device("ana")
    fleet.execute_sql(
        "ana",
        f"""BEGIN; CREATE TABLE new_job{COLUMNS_SQL}; INSERT INTO new_job SELECT * FROM job;
        PRAGMA legacy_alter_table = ON; DROP TABLE job; ALTER TABLE new_job RENAME TO job; COMMIT;
        UPDATE job SET price = 75 WHERE id = 'a'; UPDATE job SET price = 130 WHERE id = 'b'""",
    )
    result = fleet.run_command("repair", "ana", expected_code=None)
    for site in "ana", "ben":
        fleet.sync_device(site)
    check_equal(
        fleet.query_rows("ben", "SELECT price FROM job ORDER BY id"),
        [(75,), (130,)],
        f"the prices at site=ben after repair's exit_code={result.returncode}, stderr={result.stderr!r}",
    )


run_scenario(update_backfilled_column)
