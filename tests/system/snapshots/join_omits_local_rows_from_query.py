#!/usr/bin/env python3
"""O2: every site runs a file's statements on local tables, on its own rows (local-objects.md, and the plan).

The file creates one local counter for each state, and a trigger that increments it. A site must get the counters,
or the plan or `status` must say that a joining site lacks them.
Trigger: the site joins after the migration. The control joins before it.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, run_scenario

SCHEMA_SQL = """
CREATE TABLE state(name TEXT PRIMARY KEY);
CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT REFERENCES state);
INSERT INTO state VALUES ('done'), ('open');
INSERT INTO job VALUES (1, 'open');
"""
MIGRATION_SQL = """
CREATE TABLE local_count(state TEXT PRIMARY KEY, job_count INTEGER);
INSERT INTO local_count SELECT name, (SELECT count(*) FROM job WHERE state = name) FROM state;
CREATE TRIGGER local_count_insert AFTER INSERT ON job BEGIN
  UPDATE local_count SET job_count = job_count + 1 WHERE state = new.state;
END;
"""


def join_after_local_query(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    if is_control:
        fleet.add_devices("a")
    (fleet.root / "migrations/V2__count.sql").write_text(MIGRATION_SQL)
    plan = fleet.run_command("migrate", "hq", fleet.root / "migrations", "--yes").stdout
    if not is_control:
        fleet.add_devices("a")
        if "join" in plan or "local_count" in fleet.run_command("status", "a").stdout:
            return
    fleet.execute_sql("a", "INSERT INTO job VALUES (2, 'done')")
    fleet.sync_all()
    fleet.check_all_devices("SELECT * FROM local_count ORDER BY state", [("done", 1), ("open", 1)])


run_scenario(join_after_local_query)
