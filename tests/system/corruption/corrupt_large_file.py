#!/usr/bin/env python3
"""P1, P6, OPS-7: a plain client's 30,000 unsent edits survive a damaged outbox page, a migration and a restore."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, run_scenario
from support.recovery import corrupt_table

SCHEMA_SQL = """
CREATE TABLE job(id TEXT PRIMARY KEY, price INTEGER, note TEXT);
CREATE TABLE visit(id INTEGER PRIMARY KEY, code TEXT UNIQUE);
CREATE TABLE rate(id INTEGER PRIMARY KEY, factor INTEGER);
WITH RECURSIVE number(id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM number WHERE id < 30000)
INSERT INTO job SELECT id, 0, hex(randomblob(100)) FROM number;
"""
EDIT_SQL = "UPDATE job SET price = price + 1; INSERT INTO visit(code) VALUES (hex(randomblob(8)))"
TOTALS_SQL = "SELECT sum(price), (SELECT count(*) FROM visit), (SELECT count(*) FROM rate) FROM job"


def replace_large_file(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("a", "b")
    fleet.execute_sql("a", EDIT_SQL)
    fleet.run_command("backup", "a", fleet.root / "a.backup")
    fleet.publish_migration("ALTER TABLE job ADD COLUMN state TEXT; INSERT INTO rate VALUES (1, 100);")
    if not is_control:
        corrupt_table(fleet, "a", "_syncline_outbox")
    fleet.sync_all()
    fleet.check_all_devices(TOTALS_SQL, [(30000, 1, 1)])

    fleet.execute_sql("a", EDIT_SQL)
    if not is_control:
        fleet.run_command("restore", "a", fleet.root / "a.backup")
    fleet.sync_all()
    fleet.check_all_devices(TOTALS_SQL, [(60000, 2, 1)])


run_scenario(replace_large_file)
