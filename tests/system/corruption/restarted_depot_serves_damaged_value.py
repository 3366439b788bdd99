#!/usr/bin/env python3
"""P2: a depot whose file was damaged while it was stopped must not give the value to a laptop while headquarters is up."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.row_history import enroll_site, flip_note_bit, wait_for_full_comparison, wait_for_note
from fleet import Fleet, check_equal, run_scenario
from support.clocks import JOB_SCHEMA_SQL, NOTE_SQL, stop_server
from support.depot_links import poll_until


def join_from_damaged_depot(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    fleet.add_depot("north")
    fleet.execute_sql("hq", "UPDATE job SET note = 'done' WHERE id = 1")
    wait_for_note(fleet, "north", "done")
    wait_for_full_comparison(fleet, "north")
    stop_server(fleet, "north")
    if not is_control:
        flip_note_bit(fleet, "north", "done")  # The trigger.
    fleet.start_server("north")
    poll_until(lambda: fleet.query_rows("north", NOTE_SQL) == [("done",)], timeout_s=20)
    fleet.run_command("join", "a", "--credentials", enroll_site(fleet, "a", "device", "north"))
    check_equal(fleet.query_rows("a", NOTE_SQL), [("done",)], "note at a")


run_scenario(join_from_damaged_depot)
