#!/usr/bin/env python3
"""SCHEMA-7: a rebuild keeps the adopted local trigger that fills an unreplicated full-text table."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario

SCHEMA = """
CREATE TABLE job(id INTEGER PRIMARY KEY, notes TEXT);
CREATE VIRTUAL TABLE job_search USING fts5(notes);
CREATE TRIGGER local_search_insert AFTER INSERT ON job BEGIN INSERT INTO job_search VALUES (new.notes); END;
"""
REBUILD_SQL = """
CREATE TABLE new_job(id INTEGER PRIMARY KEY, notes TEXT NOT NULL);
INSERT INTO new_job SELECT id, notes FROM job;
DROP TABLE job;
ALTER TABLE new_job RENAME TO job;
"""


def rebuild_after_adoption(fleet: Fleet, is_control: bool) -> None:
    (fleet.root / "application").mkdir()
    fleet.execute_sql("application", SCHEMA)
    fleet.run_command("init", "hq", "--from", fleet.root / "application/data.db", "--unreplicated", "job_search")
    fleet.schema_version = 1
    fleet.start_server("hq")
    fleet.publish_migration("CREATE INDEX job_notes ON job(notes);" if is_control else REBUILD_SQL)
    fleet.execute_sql("hq", "INSERT INTO job VALUES (9, 'pump')")
    check_equal(fleet.query_rows("hq", "SELECT * FROM job_search"), [("pump",)], "hq: job_search")


run_scenario(rebuild_after_adoption)
