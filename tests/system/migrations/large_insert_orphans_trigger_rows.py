#!/usr/bin/env python3
"""SCHEMA-5, SCHEMA-8: rows that a trigger writes during a migration's large INSERT must keep their parents' keys."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, run_scenario
from support.migrations import query_plain_sqlite, write_migration

SCHEMA = """
CREATE TABLE meter(id INTEGER PRIMARY KEY);
CREATE TABLE job(id INTEGER PRIMARY KEY, meter_id INTEGER);
CREATE TABLE job_event(job_id INTEGER, kind TEXT, PRIMARY KEY (job_id, kind));
CREATE TRIGGER job_created AFTER INSERT ON job BEGIN INSERT INTO job_event VALUES (new.id, 'created'); END;
WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < {row_count}) INSERT INTO meter SELECT i FROM n;
"""
EDIT = "INSERT INTO job(meter_id) VALUES (1)"
MIGRATION = "INSERT INTO job(meter_id) SELECT id FROM meter;"
QUERY = "SELECT count(*) AS orphan_count FROM job_event WHERE job_id NOT IN (SELECT id FROM job)"


def insert_many_rows(fleet: Fleet, is_control: bool) -> None:
    schema = SCHEMA.format(row_count=9_000 if is_control else 20_000)
    fleet.start_headquarters(schema)
    fleet.add_devices("a")
    fleet.execute_sql("a", EDIT)  # The table now has an assigned key.
    fleet.sync_all()
    write_migration(fleet, MIGRATION)
    fleet.run_command("migrate", "hq", fleet.root / "migrations", "--yes", expected_code=None)  # A fix may refuse.
    fleet.sync_all()
    fleet.check_all_devices(QUERY, query_plain_sqlite([schema, EDIT, MIGRATION], QUERY))


run_scenario(insert_many_rows)
