#!/usr/bin/env python3
"""B7: an application must be able to save while a snapshot is loaded through SQL and fires a local trigger."""

import json
import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.row_history import READING_SCHEMA_SQL, SLOW_TRIGGER_SQL, check_saves_during_sync, push_large_backlog
from fleet import Fleet, run_scenario
from support.clocks import JOB_SCHEMA_SQL, PHOTO_SCHEMA_SQL
from support.page_writer import check_snapshot_loaded


def save_during_snapshot_load(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SCHEMA_SQL + READING_SCHEMA_SQL + PHOTO_SCHEMA_SQL)
    fleet.add_devices("a", "b")
    if not is_control:
        fleet.execute_sql("a", SLOW_TRIGGER_SQL)
    fleet.execute_sql("b", "UPDATE reading SET amount = 100")
    push_large_backlog(fleet, "b")
    fleet.environment = os.environ | {"JAVA_OPTS": "-Dsyncline.merge.writer=sql"}  # As after a failed self-test.
    check_snapshot_loaded(json.dumps(check_saves_during_sync(fleet, "a")))
    fleet.check_all_devices("SELECT DISTINCT amount FROM reading", [(100,)])


run_scenario(save_during_snapshot_load)
