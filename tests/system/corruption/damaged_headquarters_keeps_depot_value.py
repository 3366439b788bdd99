#!/usr/bin/env python3
"""OPS-9: no majority outvotes headquarters, so `compare --keep depot` must repair its value that no log has."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.row_history import flip_note_bit, wait_for_full_comparison
from fleet import Fleet, check_equal, run_scenario
from support.clocks import JOB_SCHEMA_SQL, NOTE_SQL, stop_server


def keep_value_of_depot(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    fleet.add_depot("north")
    wait_for_full_comparison(fleet, "north")
    stop_server(fleet, "hq")
    if not is_control:
        flip_note_bit(fleet, "hq", "new")  # The trigger.
    fleet.start_server("hq")
    fleet.run_command("compare", "hq", "--keep", "depot", "--depot", fleet.addresses["north"])
    for site in "hq", "north":
        check_equal(fleet.query_rows(site, NOTE_SQL), [("new",)], f"note at {site}")


run_scenario(keep_value_of_depot)
