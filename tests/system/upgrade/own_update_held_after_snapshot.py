#!/usr/bin/env python3
"""P3, P4: a laptop that loads a snapshot does not hold its own UPDATE of a deleted row, or its later edits.

Trigger: the feature level is 3, so headquarters holds that UPDATE when the laptop loses `data.db`. In the control it is 5.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario, wait_until
from support.clocks import NOTE_SQL, MachineClocks
from support.old_deletes import delete_row_offline, start_upgraded_fleet, update_deleted_row
from support.sync_processes import try_sync

HELD_SQL = "SELECT reason FROM syncline_quarantine"


def load_snapshot(fleet: Fleet, is_control: bool) -> None:
    clocks = MachineClocks(fleet)
    start_upgraded_fleet(fleet, 5 if is_control else 3)
    delete_row_offline(fleet, clocks)
    update_deleted_row(fleet, clocks)
    wait_until(
        lambda: fleet.query_rows("hq", NOTE_SQL) == [("done",)] or bool(fleet.query_rows("hq", HELD_SQL)),
        "hq has applied or holds the UPDATE",
    )
    for path in (fleet.root / "updater").glob("data.db*"):
        path.unlink()
    for _ in range(2):
        try_sync(fleet, "updater")
    state = fleet.query_rows("updater", NOTE_SQL), fleet.query_rows("updater", HELD_SQL)
    check_equal(state, ([("done",)], []), "the updater's job 1 and quarantine")


run_scenario(load_snapshot)
