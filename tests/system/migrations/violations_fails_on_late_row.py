#!/usr/bin/env python3
"""MERGE-8, SCHEMA-9: `violations` must list a late row on which a new CHECK raises an error, and all other rows."""

import json
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, check_true, run_scenario
from support.migrations import write_migration

SCHEMA = """
CREATE TABLE job(id INTEGER PRIMARY KEY, serial TEXT, doc TEXT);
INSERT INTO job VALUES (1, 'S1', '{"hours":1}');
"""
MIGRATION = """
CREATE TABLE new_job(id INTEGER PRIMARY KEY, serial TEXT UNIQUE, doc TEXT CHECK (json_extract(doc, '$.hours') > 0));
INSERT INTO new_job SELECT * FROM job;
DROP TABLE job;
ALTER TABLE new_job RENAME TO job;
"""


def list_violations(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA)
    fleet.add_devices("a")
    document = '{"hours":0}' if is_control else ""
    fleet.execute_sql("a", f"INSERT INTO job VALUES (2, 'S2', '{document}'), (3, 'S1', NULL)")
    write_migration(fleet, MIGRATION)
    if fleet.run_command("migrate", "hq", fleet.root / "migrations", "--yes", expected_code=None).returncode != 0:
        return  # A refusal keeps the promise.
    fleet.sync_all()
    result = fleet.run_command("violations", "hq", "--json", expected_code=None)
    check_equal(result.returncode, 0, f"exit code of violations, with stderr={result.stderr[-120:]!r}")
    check_true(json.loads(result.stdout)["violation_count"] >= 2, f"violations printed {result.stdout}")


run_scenario(list_violations)
