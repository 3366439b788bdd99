#!/usr/bin/env python3
"""CLIENT-4: the driver accepts local DDL that breaks no trigger that merges fire.

Trigger: a TEMP trigger's upsert uses a local index, which the application drops and recreates in two transactions.
The control has no TEMP trigger.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario

INDEX_SQL = "CREATE UNIQUE INDEX local_recent_id ON local_recent(id);"
TRIGGER_SQL = """
CREATE TEMP TRIGGER job_insert AFTER INSERT ON job
BEGIN INSERT INTO local_recent VALUES (new.id) ON CONFLICT(id) DO NOTHING; END;
"""


def recreate_local_index(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(
        "CREATE TABLE job(id INTEGER PRIMARY KEY); CREATE TRIGGER job_delete AFTER DELETE ON job BEGIN SELECT 1; END"
    )
    fleet.run_command("sql", "hq", "CREATE TABLE local_recent(id);" + INDEX_SQL)
    script = ("" if is_control else TRIGGER_SQL) + "BEGIN; DROP INDEX local_recent_id; COMMIT;" + INDEX_SQL
    result = fleet.run_command("sql", "hq", script, expected_code=None)
    check_equal(result.returncode, 0, f"exit code ({result.stderr})")


run_scenario(recreate_local_index)
