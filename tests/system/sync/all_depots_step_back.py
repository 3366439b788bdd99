#!/usr/bin/env python3
"""P4: a depot's correct, unsealed edit keeps its time when all remaining depots' clocks step back together."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.clocks import HOUR_S, NOTE_SQL, check_later_edit_wins, commit_edits, create_stopped_fleet, run_sync
from fleet import Fleet, run_scenario, wait_until

DEPOTS = ("hq", "north")


def step_depot_clocks_back(fleet: Fleet, is_control: bool) -> None:
    clocks = create_stopped_fleet(fleet, "north", "south")
    fleet.run_command("revoke", "hq", "south")
    commit_edits(clocks, "hq")
    for depot in DEPOTS:
        if not is_control:
            clocks.set_clock_error(depot, -2 * HOUR_S)  # The trigger.
        fleet.start_server(depot)
    wait_until(lambda: fleet.query_rows("north", NOTE_SQL) == [("later",)], "north has the edit of hq")
    for depot in DEPOTS:
        clocks.set_clock_error(depot, 0)
    wait_until(lambda: run_sync(fleet, "b", expected_code=None)["exit_code"] == 0, "b syncs")
    check_later_edit_wins(fleet, "hq")


run_scenario(step_depot_clocks_back)
