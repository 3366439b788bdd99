#!/usr/bin/env python3
"""A late row goes through a migration's UPDATE and its trigger as in plain SQLite (P12, L1).

Trigger: the trigger's condition compares new.level, of a TEXT column, with the number 3. In SQLite new.level has no
affinity, so '3' <> 3 holds. Ana's late job equals job 1. In the control the condition has the text '3'.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.migrations import query_plain_sqlite, wait_for_corrections
from fleet import Fleet, run_scenario

SCHEMA_SQL = """
CREATE TABLE job(id INTEGER PRIMARY KEY, level TEXT, hours INTEGER, is_approved INTEGER);
CREATE TRIGGER reset_approval AFTER UPDATE OF hours ON job WHEN new.level <> {literal_sql} BEGIN
  UPDATE job SET is_approved = 0 WHERE id = new.id;
END;
INSERT INTO job VALUES (1, '3', 1, 1);
"""
LATE_SQL = "INSERT INTO job VALUES (2, '3', 1, 1)"
MIGRATION_SQL = "UPDATE job SET hours = hours * 60;"
QUERY = "SELECT id, is_approved FROM job ORDER BY id"


def update_job_in_migration(fleet: Fleet, is_control: bool) -> None:
    schema_sql = SCHEMA_SQL.format(literal_sql="'3'" if is_control else "3")
    fleet.start_headquarters(schema_sql)
    fleet.add_devices("ana")
    fleet.execute_sql("ana", LATE_SQL)
    fleet.publish_migration(MIGRATION_SQL)
    fleet.sync_device("ana")
    wait_for_corrections(fleet, "ana")
    fleet.sync_all()
    fleet.check_all_devices(QUERY, query_plain_sqlite([schema_sql, LATE_SQL, MIGRATION_SQL], QUERY))


run_scenario(update_job_in_migration)
