#!/usr/bin/env python3
"""CLIENT-4, P7: a column of a local table is renamed, and a replicated index has a double-quoted string. Merges must
go on."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, SetupError, check_equal, run_scenario

SCHEMA_SQL = "CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT, due TEXT); CREATE INDEX open_job ON job(due) WHERE state = {literal};"


def rename_local_column(fleet: Fleet, is_control: bool) -> None:
    try:
        fleet.start_headquarters(SCHEMA_SQL.format(literal="'open'" if is_control else '"open"'))
    except SetupError as error:
        if "is refused" in str(error):
            return
        raise
    fleet.add_devices("a", "b")
    fleet.run_command("sql", "a", "CREATE TABLE local_draft(text); ALTER TABLE local_draft RENAME COLUMN text TO body")
    fleet.execute_sql("b", "INSERT INTO job VALUES (1, 'open', NULL)")
    fleet.sync_device("b")
    result = fleet.run_command("sync", "a", expected_code=None)
    check_equal(
        (result.returncode, fleet.query_rows("a", "SELECT id FROM job")), (0, [(1,)]), f"sync ({result.stderr[-250:]})"
    )


run_scenario(rename_local_column)
