#!/usr/bin/env python3
"""P1, P2: a snapshot with a flipped bit does not destroy the last intact copy of a value that no log has.

Trigger: the laptop lacks an edit of another row, whose timestamp the depot has collected. In the control it has that edit.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import HEADQUARTERS, Fleet, check_true, run_scenario, wait_until
from support.clocks import DAY_S, JOB_SCHEMA_SQL, NOTE_SQL, MachineClocks, stop_server
from support.row_history import check_rebuilt, collect_at_depot, flip_note_bit
from support.sync_processes import try_sync


def load_collected_snapshot(fleet: Fleet, is_control: bool) -> None:
    clocks = MachineClocks(fleet)
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    fleet.add_depot("north")
    fleet.add_depot("south")
    fleet.add_devices("a")
    fleet.sync_device("a", "south")
    clocks.execute_sql(HEADQUARTERS, "INSERT INTO job VALUES (7, 'old')")
    wait_until(lambda: bool(fleet.query_rows("north", "SELECT 1 FROM job WHERE id = 7")), "north has job 7")
    clocks.advance_time(500 * DAY_S)
    collect_at_depot(clocks, "north")
    if is_control:
        fleet.sync_device("a", "north")
    stop_server(fleet, "south")
    fleet.run_command("revoke", HEADQUARTERS, "south")  # The laptop rebuilds from the snapshot of north.
    for depot in "north", HEADQUARTERS:
        stop_server(fleet, depot)
        flip_note_bit(fleet, depot, "new")
    for depot in "north", HEADQUARTERS:
        fleet.start_server(depot)
    try_sync(fleet, "a", "north")
    check_rebuilt(fleet, "a")
    values = fleet.query_rows("a", NOTE_SQL) + fleet.query_rows("a", "SELECT site_row FROM syncline_differences")
    is_kept = ("new",) in values or ("\"note\" = 'new'",) in values
    check_true(is_kept, f"site=a neither shows nor holds the intact value: {values=}")


run_scenario(load_collected_snapshot)
