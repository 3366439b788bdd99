#!/usr/bin/env python3
"""P1, P2: a snapshot with two flipped bits must not destroy the last intact copy of a value that no log has."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.row_history import check_rebuilt, flip_note_bit, wait_for_note
from fleet import Fleet, check_true, run_scenario
from support.clocks import JOB_SCHEMA_SQL, NOTE_SQL, stop_server
from support.sync_processes import try_sync


def load_damaged_snapshot(fleet: Fleet, is_control: bool, migration_sql: str = "") -> None:
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    if migration_sql:
        fleet.publish_migration(migration_sql)
    fleet.add_depot("north")
    fleet.add_devices("a", "b")
    fleet.sync_all("north")
    for depot in "north", "hq":
        stop_server(fleet, depot)
    if not is_control:
        flip_note_bit(fleet, "hq", "new")  # The trigger.
        flip_note_bit(fleet, "hq", "ew")
    fleet.start_server("hq")
    fleet.run_command("revoke", "hq", "north")  # Both devices rebuild from the snapshot of hq.
    for site in fleet.devices * 2:
        try_sync(fleet, site)
    check_rebuilt(fleet, "a")
    if not is_control:
        for site in fleet.devices:
            result = try_sync(fleet, site)
            check_true(result.returncode == 1 and "--keep site" in result.stderr, f"sync of site={site}: {result}")
            listed_rows = fleet.query_rows(site, "SELECT site_row FROM syncline_differences WHERE NOT is_repaired")
            check_true("'new'" in listed_rows[0][0], f"site={site} has listed_rows={listed_rows}")
        fleet.run_command("compare", "a", "--keep", "site")
    wait_for_note(fleet, "hq", "new")
    fleet.sync_all()
    fleet.check_all_devices(NOTE_SQL, [("new",)])


if __name__ == "__main__":
    run_scenario(load_damaged_snapshot)
