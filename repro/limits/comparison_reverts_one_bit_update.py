#!/usr/bin/env python3
"""P1: the content comparison must not revert an UPDATE with triggers disabled that changes a single bit."""

from support import execute_without_triggers
from fleet import Fleet, run_scenario
from history.support import JOB_SCHEMA_SQL, NOTE_SQL


def update_without_triggers(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    fleet.add_devices("a")
    fleet.execute_sql("a", "UPDATE job SET note = 'revision 2' WHERE id = 1")
    fleet.sync_device("a")
    sql = "UPDATE job SET note = 'revision 3' WHERE id = 1"
    if is_control:
        fleet.execute_sql("a", sql)
    else:
        execute_without_triggers(fleet, "a", sql)
    for command in "sync", "compare":
        fleet.run_command(command, "a", expected_code=None)
    fleet.check_all_devices(NOTE_SQL, [("revision 3",)])


run_scenario(update_without_triggers)
