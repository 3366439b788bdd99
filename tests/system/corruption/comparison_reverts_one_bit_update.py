#!/usr/bin/env python3
"""P1: an UPDATE with triggers disabled that changes a single bit is reported until the user sends it to every site.

It leaves the same file as a flipped bit, which the comparison must repair.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.row_history import execute_without_triggers
from fleet import Fleet, check_true, run_scenario
from support.clocks import JOB_SCHEMA_SQL, NOTE_SQL


def update_without_triggers(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    fleet.add_devices("a", "b")
    fleet.execute_sql("a", "UPDATE job SET note = 'revision 2' WHERE id = 1")
    fleet.sync_device("a")
    sql = "UPDATE job SET note = 'revision 3' WHERE id = 1"
    if is_control:
        fleet.execute_sql("a", sql)
    else:
        execute_without_triggers(fleet, "a", sql)
    for command in "sync", "compare":
        fleet.run_command(command, "a", expected_code=None)
    if not is_control:
        warnings = fleet.run_command("sync", "a").stderr
        check_true("--keep held" in warnings, f"sync has warnings={warnings}")
        fleet.run_command("compare", "a", "--keep", "held")
    fleet.sync_all()
    fleet.check_all_devices(NOTE_SQL, [("revision 3",)])


run_scenario(update_without_triggers)
