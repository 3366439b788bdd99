#!/usr/bin/env python3
"""MERGE-6, SCHEMA-11: after a rebuild with another key, a laptop's own local trigger still fires, or the laptop reports its removal.

The rebuild makes a table with a TEXT key STRICT, which counts as a key change. The control only adds a default.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, run_scenario


def rebuild_indexed_table(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(
        "CREATE TABLE job(code TEXT NOT NULL PRIMARY KEY, notes TEXT); INSERT INTO job VALUES ('J1', 'pump')"
    )
    fleet.add_devices("a")
    fleet.execute_sql(
        "a",
        """CREATE VIRTUAL TABLE local_search USING fts5(code, notes);
        CREATE TRIGGER local_search_insert AFTER INSERT ON job BEGIN INSERT INTO local_search VALUES (new.code, new.notes); END""",
    )
    fleet.publish_migration(
        f"""CREATE TABLE new_job(code TEXT NOT NULL PRIMARY KEY, notes TEXT DEFAULT '') {'' if is_control else 'STRICT'};
        INSERT INTO new_job SELECT code, notes FROM job; DROP TABLE job; ALTER TABLE new_job RENAME TO job;"""
    )
    results = [fleet.run_command(command, "a", expected_code=None) for command in ("sync", "sync", "status")]
    if not any("local_search_insert" in result.stdout + result.stderr for result in results):
        fleet.execute_sql("a", "INSERT INTO job VALUES ('J2', 'boiler')")
        fleet.check_all_devices("SELECT code FROM local_search('boiler')", [("J2",)])


run_scenario(rebuild_indexed_table)
