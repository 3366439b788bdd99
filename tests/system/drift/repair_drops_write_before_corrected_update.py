#!/usr/bin/env python3
"""A missed write becomes an edit if a pending migration gives another result for it, or `repair` exits with 1 (X6).

Trigger: Ana's table is rebuilt, and she changes a price. Before her repair, a corrected file adds the lines' amounts to
every price. In the control the file adds a constant, which is a transform.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import HEADQUARTERS, Fleet, check_equal, run_scenario
from support.recovery import run_repair

SCHEMA_SQL = """
CREATE TABLE job(id INTEGER PRIMARY KEY, price INTEGER);
CREATE TABLE line(id INTEGER PRIMARY KEY, job_id INTEGER, amount INTEGER);
INSERT INTO job VALUES (1, 10), (2, 20), (3, 30);
INSERT INTO line VALUES (1, 1, 5), (2, 2, 5), (3, 3, 5);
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
QUERY = "SELECT price FROM job ORDER BY id"
EXPECTED_ROWS = [(105,), (25,), (35,)]
CORRECTION_TIMEOUT_S = 15


def repair_before_migration(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("ana")
    fleet.execute_sql("ana", REBUILD_SQL + "UPDATE job SET price = 100 WHERE id = 1")
    amount_sql = "5" if is_control else "(SELECT sum(amount) FROM line WHERE job_id = job.id)"
    fleet.publish_migration(f"UPDATE job SET price = price + {amount_sql}")

    fleet.run_command("sync", "ana", expected_code=1)
    repair_result = run_repair(fleet, "ana", "a later migration drops or replaces")
    if repair_result.returncode != 0:
        return  # The operator is asked to decide.
    fleet.sync_all()
    deadline = time.monotonic() + CORRECTION_TIMEOUT_S
    while fleet.query_rows(HEADQUARTERS, QUERY) != EXPECTED_ROWS and time.monotonic() < deadline:
        time.sleep(0.5)
    fleet.sync_all()
    check_equal(fleet.query_rows("ana", QUERY), EXPECTED_ROWS, f"the prices at site=ana, repair={repair_result.stdout}")


run_scenario(repair_before_migration)
