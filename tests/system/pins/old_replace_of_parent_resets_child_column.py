#!/usr/bin/env python3
"""N3: an old application that saves with REPLACE keeps the added columns, or `migrate` names the foreign key.

Trigger: it saves a job and then its line in one transaction, and the line's foreign key has ON DELETE CASCADE.
The control declares the foreign key without an action.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario

SCHEMA_SQL = """
CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT);
CREATE TABLE line(id INTEGER PRIMARY KEY, job_id INTEGER REFERENCES job {action}, quantity INTEGER);
INSERT INTO job VALUES (1, 'new');
INSERT INTO line VALUES (1, 1, 1);
"""
MIGRATION_SQL = "PRAGMA syncline_compatible_from = 1; ALTER TABLE line ADD discount INTEGER;"
SAVE_SQL = """
INSERT OR REPLACE INTO job(id, state) VALUES (1, 'done');
INSERT OR REPLACE INTO line(id, job_id, quantity) VALUES (1, 1, 2);
"""


def replace_job_and_line(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL.format(action="" if is_control else "ON DELETE CASCADE"))
    fleet.add_devices("new", "old")
    fleet.run_command("pin", "old", 1)
    (fleet.root / "migrations/V2__discount.sql").write_text(MIGRATION_SQL)
    result = fleet.run_command("migrate", "hq", fleet.root / "migrations", "--yes", expected_code=None)
    if any(text in (result.stdout + result.stderr).lower() for text in ("foreign key", "cascade")):
        return
    check_equal(result.returncode, 0, f"the exit code of migrate ({result.stderr})")
    fleet.sync_device("new")
    fleet.execute_sql("new", "UPDATE line SET discount = 5")
    fleet.sync_all()
    fleet.run_command("sql", "old", SAVE_SQL)
    fleet.sync_all()
    fleet.check_all_devices("SELECT quantity, discount FROM line", [(2, 5)])


run_scenario(replace_job_and_line)
