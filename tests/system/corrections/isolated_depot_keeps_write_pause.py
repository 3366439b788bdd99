#!/usr/bin/env python3
"""A write pause ends when the site's depot becomes isolated (docs/late-edits.md).

Headquarters, the depot's only peer, is killed at the start of a pause. Trigger: the application saves on the depot
itself. In the control it saves on a laptop that watches the depot.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_true, run_scenario, wait_until
from support.sync_processes import start_watch
from support.write_pauses import SCHEMA_SQL, keep_saving, publish_until_pause

MAX_SAVE_DURATION_S = 12  # The shortest timeout of a pause is 15 s.


def kill_headquarters_during_pause(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_depot("north")
    if is_control:
        fleet.add_devices("ana")
        start_watch(fleet, "ana", "--depot", fleet.addresses["north"])
    with keep_saving(fleet, "ana" if is_control else "north") as durations_s:
        publish_until_pause(fleet, "watch" if is_control else "north")
        fleet.kill_server("hq")
        save_count = len(durations_s)
        wait_until(lambda: len(durations_s) > save_count + 10, "saves continue", 150)
    check_true(max(durations_s) < MAX_SAVE_DURATION_S, f"a save waited for {max(durations_s):.1f} s")


run_scenario(kill_headquarters_during_pause)
