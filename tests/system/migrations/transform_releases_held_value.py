#!/usr/bin/env python3
"""P1, OPS-9: the intact value that a rebuild holds stays unresolved until the user decides or edits it.

Trigger: a migration transforms that column before `compare --keep site`. In the control it only adds a column.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.row_history import check_rebuilt, flip_note_bit
from fleet import Fleet, check_true, run_scenario, wait_until
from support.clocks import JOB_SCHEMA_SQL, NOTE_SQL, stop_server
from support.sync_processes import try_sync


def migrate_held_column(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    fleet.add_depot("north")
    fleet.add_devices("a")
    fleet.sync_all("north")
    for depot in "north", "hq":
        stop_server(fleet, depot)
    for text in "new", "ew":
        flip_note_bit(fleet, "hq", text)
    fleet.start_server("hq")
    fleet.run_command("revoke", "hq", "north")
    try_sync(fleet, "a")
    check_rebuilt(fleet, "a")
    fleet.publish_migration("ALTER TABLE job ADD price;" if is_control else "UPDATE job SET note = trim(note);")
    try_sync(fleet, "a")
    fleet.run_command("compare", "a", "--keep", "site", expected_code=None)
    result = try_sync(fleet, "a")
    notes = fleet.query_rows("a", NOTE_SQL)
    check_true(notes == [("new",)] and result.returncode == 0, f"notes={notes} after --keep site: {result}")
    wait_until(lambda: fleet.query_rows("hq", NOTE_SQL) == [("new",)], "headquarters has the held value")


run_scenario(migrate_held_column)
