#!/usr/bin/env python3
"""MERGE-6, SCHEMA-5: a local trigger fires for a file's DELETE although the file then drops it and renames the table."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, run_scenario

SCHEMA = "CREATE TABLE job(id INTEGER PRIMARY KEY, cents INT); INSERT INTO job VALUES (1, 10), (2, 20);"
TRIGGER_SQL = """
CREATE TRIGGER local_{table}_delete AFTER DELETE ON {table} BEGIN
  UPDATE local_total SET cents = cents - old.cents;
END;
"""


def delete_before_rename(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA)
    fleet.add_devices("a")
    fleet.publish_migration(
        "CREATE TABLE local_total AS SELECT sum(cents) AS cents FROM job;" + TRIGGER_SQL.format(table="job")
    )
    statements = [
        "DELETE FROM job WHERE id = 1;",
        "DROP TRIGGER local_job_delete; ALTER TABLE job RENAME TO task;" + TRIGGER_SQL.format(table="task"),
    ]
    for sql in statements if is_control else ["".join(statements)]:
        fleet.publish_migration(sql)
    fleet.sync_all()
    fleet.check_all_devices("SELECT cents FROM local_total", [(20,)])


run_scenario(delete_before_rename)
