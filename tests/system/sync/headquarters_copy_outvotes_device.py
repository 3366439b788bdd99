#!/usr/bin/env python3
"""P1, OPS-9: the comparison may replace only a provably wrong row, and a copy of a damaged file proves nothing.

Trigger: a bit of an adopted value flips at headquarters, and one new laptop then joins from headquarters.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.row_history import flip_note_bit
from fleet import Fleet, check_equal, run_scenario
from support.clocks import JOB_SCHEMA_SQL, NOTE_SQL, stop_server


def compare_with_damaged_headquarters(fleet: Fleet, is_control: bool) -> None:
    intact_sites = ["a", "b", "c"]
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    fleet.add_devices(*intact_sites)
    stop_server(fleet, "hq")
    flip_note_bit(fleet, "hq", "new")
    fleet.start_server("hq")
    if not is_control:
        fleet.add_devices("copy")
    for site in ["a", "a" if is_control else "copy", *intact_sites]:
        print(site, "sync exit code", fleet.run_command("sync", site, expected_code=None).returncode)
    notes = [fleet.query_rows(site, NOTE_SQL) for site in intact_sites]
    check_equal(notes, [[("new",)]] * len(intact_sites), f"notes of sites={intact_sites}")


run_scenario(compare_with_damaged_headquarters)
