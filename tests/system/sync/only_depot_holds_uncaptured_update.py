#!/usr/bin/env python3
"""P1: an UPDATE with triggers disabled on an only depot survives its repair and a kill, and can be sent beside `serve`."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.row_history import execute_without_triggers, wait_for_note
from fleet import Fleet, run_scenario
from support.clocks import JOB_SCHEMA_SQL, NOTE_SQL


def update_depot_without_triggers(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    fleet.add_devices("a")
    fleet.execute_sql("a", "UPDATE job SET note = 'revision 2' WHERE id = 1")
    fleet.sync_device("a")
    wait_for_note(fleet, "hq", "revision 2")
    sql = "UPDATE job SET note = 'revision 3' WHERE id = 1"
    if is_control:
        fleet.execute_sql("hq", sql)
    else:
        execute_without_triggers(fleet, "hq", sql)
        fleet.run_command("compare", "a")
        wait_for_note(fleet, "hq", "revision 2")
    fleet.kill_server("hq")
    fleet.start_server("hq")
    fleet.run_command("compare", "hq", "--keep", "held", "--depot", fleet.addresses["hq"])
    fleet.sync_all()
    fleet.check_all_devices(NOTE_SQL, [("revision 3",)])


run_scenario(update_depot_without_triggers)
