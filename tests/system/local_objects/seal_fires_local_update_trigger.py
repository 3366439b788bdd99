#!/usr/bin/env python3
"""MERGE-6: a local UPDATE trigger fires only for an update.

A REAL STORED column rounds an integer above 2^53, so the seal takes it for a difference. The control's is exact.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, run_scenario

LOCAL_SQL = """
CREATE TABLE local_audit(id);
CREATE TRIGGER local_update AFTER UPDATE ON reading BEGIN INSERT INTO local_audit VALUES (new.id); END;
"""


def seal_inserted_row(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(
        "CREATE TABLE reading(id INTEGER PRIMARY KEY, nanos INTEGER, rounded REAL AS (nanos + 0) STORED)"
    )
    fleet.publish_migration(LOCAL_SQL)
    fleet.add_devices("a")
    fleet.execute_sql("a", f"INSERT INTO reading VALUES (1, {1000 if is_control else 1799421623123456789})")
    fleet.sync_all()
    fleet.check_all_devices("SELECT id FROM local_audit", [])


run_scenario(seal_inserted_row)
