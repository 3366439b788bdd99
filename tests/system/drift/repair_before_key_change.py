#!/usr/bin/env python3
"""P1, OPS-11: a pending migration re-keys a table that has missed writes. They must apply, be listed or be kept."""

import json
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, HEADQUARTERS, check_true, run_scenario
from support.recovery import JOB_SQL, drop_capture_triggers, try_sync_all

KEY_CHANGE_SQL = """
CREATE TABLE new_job(code TEXT PRIMARY KEY, state TEXT, price INTEGER);
INSERT INTO new_job SELECT state || id, state, price FROM job;
DROP TABLE job;
ALTER TABLE new_job RENAME TO job;
"""
MISSED_PRICE = "987654"


def repair_behind_key_change(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SQL)
    fleet.add_devices("a")
    drop_capture_triggers(fleet, "a", "job")
    fleet.execute_sql("a", f"INSERT INTO job VALUES (3, 'done', {MISSED_PRICE})")
    if is_control:
        fleet.run_command("repair", "a")
    fleet.publish_migration(KEY_CHANGE_SQL)
    fleet.run_command("repair", "a", expected_code=None)
    try_sync_all(fleet)

    contents = [json.loads(fleet.run_command("quarantine", site, "--json").stdout) for site in ("a", HEADQUARTERS)]
    for (name,) in fleet.query_rows("a", "SELECT name FROM sqlite_schema WHERE type = 'table' AND name LIKE '%job%'"):
        contents.append(fleet.query_rows("a", f'SELECT * FROM "{name}"'))
    check_true(MISSED_PRICE in repr(contents), "the committed row is in no table, local copy or quarantine")


run_scenario(repair_behind_key_change)
