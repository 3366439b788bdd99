#!/usr/bin/env python3
"""P1, P2: a snapshot with a flipped bit must not overwrite the last intact copy of a value that no log has."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.row_history import check_rebuilt, flip_note_bit
from fleet import Fleet, run_scenario
from support.clocks import JOB_SCHEMA_SQL, NOTE_SQL, stop_server
from support.sync_processes import try_sync


def load_damaged_snapshot(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    fleet.add_depot("north")
    fleet.add_devices("a", "b")
    fleet.sync_all("north")
    for depot in "north", "hq":
        stop_server(fleet, depot)
    if not is_control:
        flip_note_bit(fleet, "hq", "new")  # The trigger.
    fleet.start_server("hq")
    fleet.run_command("revoke", "hq", "north")  # Both devices rebuild from the snapshot of hq.
    for site in fleet.devices * 2:
        try_sync(fleet, site)
    check_rebuilt(fleet, "a")
    fleet.check_all_devices(NOTE_SQL, [("new",)])


run_scenario(load_damaged_snapshot)
