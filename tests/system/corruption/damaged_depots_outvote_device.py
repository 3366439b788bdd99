#!/usr/bin/env python3
"""P1, P2: depots that joined from a damaged depot must not overwrite a laptop's right value while headquarters is down."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.row_history import enroll_site, flip_note_bit
from fleet import Fleet, get_free_address, run_scenario
from support.clocks import JOB_SCHEMA_SQL, NOTE_SQL, run_sync, stop_server


def compare_with_damaged_depots(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    fleet.add_devices("a")
    fleet.add_depot("north")
    credentials_files = {site: enroll_site(fleet, site, "depot", "north") for site in ("south", "west")}
    for depot in "hq", "north":
        fleet.sync_device("a", depot)
    for depot in "hq", "north":
        stop_server(fleet, depot)
    if not is_control:
        flip_note_bit(fleet, "north", "new")  # The trigger. No log has this adopted value.
    fleet.start_server("north")
    for site, credentials_file in credentials_files.items():
        fleet.run_command("join", site, "--credentials", credentials_file)
        fleet.addresses[site] = get_free_address()
        fleet.start_server(site)
    for depot in "west", "south", "north":
        run_sync(fleet, "a", depot, expected_code=None)
    for command in "sync", "compare":
        fleet.run_command(command, "a", expected_code=None)
    fleet.check_all_devices(NOTE_SQL, [("new",)])


run_scenario(compare_with_damaged_depots)
