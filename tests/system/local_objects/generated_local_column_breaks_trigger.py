#!/usr/bin/env python3
"""P7, CLIENT-4: DDL that the driver accepts must not stop merges.

Trigger: a rebuild makes a column that a local trigger writes a generated column. The control keeps it a plain one.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario

LOCAL_SCHEMA_SQL = """
CREATE TABLE local_search(title, folded);
CREATE TRIGGER local_insert AFTER INSERT ON job
BEGIN INSERT INTO local_search(title, folded) VALUES (new.title, lower(new.title)); END;
"""


def rebuild_with_generated_column(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE job(id INTEGER PRIMARY KEY, title TEXT)")
    fleet.add_devices("a")
    fleet.run_command("sql", "a", LOCAL_SCHEMA_SQL)
    definition = "TEXT" if is_control else "AS (lower(title))"
    script = f"DROP TABLE local_search; CREATE TABLE local_search(title, folded {definition})"
    fleet.run_command("sql", "a", script, expected_code=None)
    fleet.execute_sql("hq", "INSERT INTO job VALUES (1, 'Pump')")
    result = [fleet.run_command("sync", "a", expected_code=None) for _ in range(2)][-1]
    check_equal(fleet.query_rows("a", "SELECT id FROM job"), [(1,)], f"rows of job ({result.stderr})")


run_scenario(rebuild_with_generated_column)
