#!/usr/bin/env python3
"""A laptop with drift syncs again after `repair`, also if a dead depot was revoked (X6, P7, Y4).

Trigger: Ana has pulled an edit that only the depot `north` had, and a client rebuilds that table. The depot dies and
is revoked, as in the runbook. In the control the edit is in another table.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import HEADQUARTERS, Fleet, check_equal, run_scenario, wait_until

SCHEMA_SQL = """
CREATE TABLE job(id INTEGER PRIMARY KEY, price INTEGER);
CREATE TABLE part(id INTEGER PRIMARY KEY, price INTEGER);
INSERT INTO job VALUES (1, 10);
INSERT INTO part VALUES (1, 10);
"""
REBUILD_SQL = """
PRAGMA legacy_alter_table = ON;
BEGIN;
CREATE TABLE new_job(id INTEGER PRIMARY KEY, price INTEGER);
INSERT INTO new_job SELECT * FROM job;
DROP TABLE job;
ALTER TABLE new_job RENAME TO job;
COMMIT;
"""
ATTEMPT_COUNT = 3


def repair_after_revocation(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_depot("north")
    fleet.add_devices("ana")
    fleet.kill_server(HEADQUARTERS)
    table = "part" if is_control else "job"
    fleet.execute_sql("north", f"UPDATE {table} SET price = 99")

    def has_pulled_edit() -> bool:
        fleet.run_command("sync", "ana", "--depot", fleet.addresses["north"], expected_code=None)
        return fleet.query_rows("ana", f"SELECT price FROM {table}") == [(99,)]

    wait_until(has_pulled_edit, "ana has the edit of north")
    fleet.execute_sql("ana", REBUILD_SQL)
    fleet.kill_server("north")
    fleet.start_server(HEADQUARTERS)
    fleet.run_command("revoke", HEADQUARTERS, "north")

    for _ in range(ATTEMPT_COUNT):
        sync_result = fleet.run_command("sync", "ana", "--depot", fleet.addresses[HEADQUARTERS], expected_code=None)
        repair_result = fleet.run_command("repair", "ana", expected_code=None)
    details = {"repair": repair_result.stderr, "sync": sync_result.stderr}
    check_equal(sync_result.returncode, 0, f"the exit code of sync at site=ana, {details}")


run_scenario(repair_after_revocation)
