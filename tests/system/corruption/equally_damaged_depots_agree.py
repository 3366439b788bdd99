#!/usr/bin/env python3
"""P2: two stopped depots with the same flipped bit are repaired by the comparisons that follow the depots' start."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.row_history import flip_note_bit, wait_for_full_comparison, wait_for_note
from fleet import Fleet, check_equal, run_scenario
from support.clocks import JOB_SCHEMA_SQL, NOTE_SQL, stop_server
from support.depot_links import poll_until

DEPOTS = ("north", "south")
EXPECTED_NOTE = "logged-value"


def start_damaged_depots(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    for depot in DEPOTS:
        fleet.add_depot(depot)
    fleet.execute_sql("hq", f"UPDATE job SET note = '{EXPECTED_NOTE}' WHERE id = 1")
    for depot in *DEPOTS, "hq":
        wait_for_note(fleet, depot, EXPECTED_NOTE)
        stop_server(fleet, depot)
        (fleet.root / depot / "comparison").unlink()  # wait_for_full_comparison must not see an earlier pass.
    for depot in DEPOTS[:1] if is_control else DEPOTS:  # The trigger: the second depot has the same damage.
        flip_note_bit(fleet, depot, EXPECTED_NOTE)
    for group in DEPOTS, ("hq",):
        for depot in group:
            fleet.start_server(depot)
        for depot in group:
            wait_for_full_comparison(fleet, depot)
    for depot in DEPOTS:
        # A comparison that has timed out is repeated after a minute.
        poll_until(lambda: fleet.query_rows(depot, NOTE_SQL) == [(EXPECTED_NOTE,)], timeout_s=150)
        check_equal(fleet.query_rows(depot, NOTE_SQL), [(EXPECTED_NOTE,)], f"note at depot={depot}")


run_scenario(start_damaged_depots)
