#!/usr/bin/env python3
"""CONFLICT-1, UPGRADE-4: a laptop on 0.3.0 lists no conflict for a write that an upgraded laptop replaced knowingly.

Trigger: a depot has been down for three days when the upgraded laptop replaces the 17-day-old write.
In the control the depot stays up.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.clocks import DAY_S, JOB_SCHEMA_SQL, NOTE_SQL, MachineClocks, collect_row_clocks, stop_server
from fleet import LAUNCHER, Fleet, check_equal, get_previous_launcher, run_scenario, wait_until


def overwrite_in_mixed_fleet(fleet: Fleet, is_control: bool) -> None:
    def wait_for_note(site: str, note: str) -> None:
        wait_until(lambda: fleet.query_rows(site, NOTE_SQL) == [(note,)], f"{site} has note={note}")

    clocks = MachineClocks(fleet)
    fleet.launcher = old_launcher = get_previous_launcher("0.3.0")
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    fleet.add_depot("north")
    fleet.add_devices("old", "upgraded")
    clocks.execute_sql("old", "UPDATE job SET note = 'first' WHERE id = 1")
    fleet.sync_device("old", "north")
    wait_for_note("hq", "first")

    stop_server(fleet, "hq")
    fleet.launcher = LAUNCHER
    fleet.start_server("hq")
    for day_count in (0, 7, 7):
        clocks.advance_time(day_count * DAY_S)
        time.sleep(6)  # The depots exchange a heartbeat.
        fleet.launcher = old_launcher
        fleet.sync_device("old", "north")
        fleet.launcher = LAUNCHER
        fleet.sync_device("upgraded")
    wait_for_note("upgraded", "first")
    fleet.add_depot("south")
    time.sleep(6)
    if not is_control:
        stop_server(fleet, "south")
    clocks.advance_time(3 * DAY_S)
    time.sleep(6)
    collect_row_clocks(clocks, "upgraded")
    clocks.execute_sql("upgraded", "UPDATE job SET note = 'second' WHERE id = 1")
    fleet.sync_device("upgraded")
    wait_for_note("north", "second")

    fleet.launcher = old_launcher
    fleet.sync_device("old", "north")
    wait_for_note("old", "second")
    check_equal(fleet.query_rows("old", "SELECT kind, lost_value FROM syncline_conflicts"), [], "conflicts of old")


run_scenario(overwrite_in_mixed_fleet)
