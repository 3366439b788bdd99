#!/usr/bin/env python3
"""P1: the content comparison must not revert an UPDATE that a client committed with triggers disabled."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.row_history import execute_without_triggers
from fleet import Fleet, run_scenario
from support.clocks import JOB_SCHEMA_SQL, NOTE_SQL


def update_without_triggers(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    fleet.add_devices("a")
    fleet.execute_sql("a", "UPDATE job SET note = 'open' WHERE id = 1")
    fleet.sync_device("a")
    sql = "UPDATE job SET note = 'finished today' WHERE id = 1"
    if is_control:
        fleet.execute_sql("a", sql)
    else:
        execute_without_triggers(fleet, "a", sql)
    for command in "sync", "compare":
        fleet.run_command(command, "a", expected_code=None)
    fleet.check_all_devices(NOTE_SQL, [("finished today",)])


run_scenario(update_without_triggers)
