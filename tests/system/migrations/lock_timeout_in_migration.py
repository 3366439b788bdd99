#!/usr/bin/env python3
"""B7: an application must be able to save while a migration's transform fires a local trigger."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.row_history import READING_SCHEMA_SQL, SLOW_TRIGGER_SQL, check_saves_during_sync
from fleet import Fleet, run_scenario
from support.clocks import JOB_SCHEMA_SQL


def save_during_migration(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SCHEMA_SQL + READING_SCHEMA_SQL)
    fleet.add_devices("a")
    if not is_control:
        fleet.execute_sql("a", SLOW_TRIGGER_SQL)
    fleet.publish_migration("UPDATE reading SET amount = amount * 100;")
    check_saves_during_sync(fleet, "a")
    fleet.check_all_devices("SELECT DISTINCT amount FROM reading", [(100,)])


run_scenario(save_during_migration)
