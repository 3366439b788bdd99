#!/usr/bin/env python3
"""OPS-11: repair must undo the writes of a cascade's triggers, or exit with 1 if it cannot.

Trigger: the trigger increments a counter, and the application changes that row's key before the repair.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, run_scenario
from support import JOB_SQL

LINE_SQL = """
CREATE TABLE line(id INTEGER PRIMARY KEY, job_id INTEGER REFERENCES job(id) ON DELETE CASCADE);
INSERT INTO line VALUES (1, 1), (2, 2);
"""
REBUILD_SQL = """
PRAGMA foreign_keys = ON; PRAGMA legacy_alter_table = ON;
BEGIN;
CREATE TABLE new_job(id INTEGER PRIMARY KEY, state TEXT, price INTEGER);
INSERT INTO new_job SELECT * FROM job;
DROP TABLE job;
ALTER TABLE new_job RENAME TO job;
COMMIT;
"""
STOCK_SQL = """
CREATE TABLE stock(id INTEGER PRIMARY KEY, quantity INTEGER);
INSERT INTO stock VALUES (1, 100);
CREATE TRIGGER restock AFTER DELETE ON line BEGIN UPDATE stock SET quantity = quantity + 5; END;
"""
KEY_CHANGE_SQL = "UPDATE stock SET id = 2"


def change_key_after_cascade(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SQL + LINE_SQL + STOCK_SQL)
    fleet.add_devices("a", "b")
    for sql in (KEY_CHANGE_SQL, REBUILD_SQL) if is_control else (REBUILD_SQL, KEY_CHANGE_SQL):
        fleet.execute_sql("a", sql)
    result = fleet.run_command("repair", "a", expected_code=None)
    fleet.sync_all()
    fleet.check_all_devices("SELECT id FROM line", [(1,), (2,)])
    if result.returncode == 0 or "stock" not in result.stdout + result.stderr:
        fleet.check_all_devices("SELECT quantity FROM stock", [(100,)])


run_scenario(change_key_after_cascade)
