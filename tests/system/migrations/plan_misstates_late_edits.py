#!/usr/bin/env python3
"""SCHEMA-3: if the plan says that late edits go through a rebuild's INSERT, a late edit reaches the rebuilt table.

The rebuild makes the key NOCASE. The control keeps its collation.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, run_scenario


def rebuild_with_collated_key(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(
        "CREATE TABLE job(code TEXT PRIMARY KEY, state TEXT); INSERT INTO job VALUES ('J1', 'open')"
    )
    fleet.add_devices("a")
    fleet.execute_sql("a", "UPDATE job SET state = 'done'")
    (fleet.root / "migrations/V2__change.sql").write_text(
        f"""
        CREATE TABLE new_job(code TEXT {'' if is_control else 'COLLATE NOCASE'} PRIMARY KEY, state TEXT DEFAULT 'open');
        INSERT INTO new_job SELECT code, state FROM job;
        DROP TABLE job;
        ALTER TABLE new_job RENAME TO job;"""
    )
    result = fleet.run_command("migrate", "hq", fleet.root / "migrations", "--yes")
    fleet.sync_all()
    if "late edits go through it" in result.stdout + result.stderr:
        fleet.check_all_devices("SELECT state FROM job", [("done",)])


run_scenario(rebuild_with_collated_key)
