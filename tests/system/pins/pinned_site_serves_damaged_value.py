#!/usr/bin/env python3
"""D7, P2: the comparison after a sync repairs or lists a damaged value, also on a pinned site.

Trigger: the laptop is pinned below the version of the fleet. The control omits the pin.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_true, run_scenario
from support.clocks import JOB_SCHEMA_SQL, NOTE_SQL
from support.row_history import flip_note_bit
from support.sync_processes import try_sync


def compare_pinned_site(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    fleet.add_devices("a")
    if not is_control:
        fleet.run_command("pin", "a", 1)
    fleet.publish_migration("ALTER TABLE job ADD price INTEGER")
    fleet.sync_device("a")
    flip_note_bit(fleet, "a", "new")
    for _ in range(2):
        try_sync(fleet, "a")
    notes = fleet.query_rows("a", NOTE_SQL)
    is_listed = bool(fleet.query_rows("a", "SELECT 1 FROM syncline_differences"))
    check_true(notes == [("new",)] or is_listed, f"site=a shows {notes=}, and lists no difference")


run_scenario(compare_pinned_site)
