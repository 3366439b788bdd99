#!/usr/bin/env python3
"""P9, CONFLICT-1: a restored laptop lists a lost write that it regains from a depot's log.

Trigger: that depot is down until the laptop has merged the winner and run a collection, which removes the winner's
replaced time. In the control the fleet is too young for a collection.
With --new-edit, the restored laptop first seals a later edit of another table.
"""

import shutil
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario, wait_until
from support.clocks import (
    DAY_S,
    JOB_SCHEMA_SQL,
    LOST_VALUE_SQL,
    PHOTO_SCHEMA_SQL,
    MachineClocks,
    run_sync,
    stop_server,
)
from support.depot_links import wait_for_depot_links


def regain_lost_write(fleet: Fleet, is_control: bool) -> None:
    clocks = MachineClocks(fleet)
    fleet.start_headquarters(JOB_SCHEMA_SQL + PHOTO_SCHEMA_SQL)
    fleet.add_depot("d1")
    fleet.add_depot("d2")
    fleet.add_devices("a", "b")
    wait_for_depot_links(fleet)
    fleet.run_command("backup", "a", fleet.root / "a.backup")
    if not is_control:
        clocks.advance_time(12 * DAY_S)
    for depot in "hq", "d2":
        stop_server(fleet, depot)
    clocks.execute_sql("a", "UPDATE job SET note = 'earlier'")
    run_sync(fleet, "a", "d1", expected_code=5)
    stop_server(fleet, "d1")
    for depot in "hq", "d2":
        fleet.start_server(depot)
    clocks.execute_sql("b", "UPDATE job SET note = 'later' WHERE id = 1")
    wait_until(lambda: run_sync(fleet, "b", expected_code=None)["exit_code"] == 0, "hq connects to d2")

    shutil.rmtree(fleet.root / "a")
    fleet.run_command("restore", "a", fleet.root / "a.backup")
    if "--new-edit" in sys.argv:
        clocks.execute_sql("a", "UPDATE photo SET data = x'01'")
    run_sync(fleet, "a")
    fleet.start_server("d1")
    wait_until(lambda: run_sync(fleet, "a", "d1", expected_code=None)["exit_code"] == 0, "a syncs with d1")
    check_equal(fleet.query_rows("a", "SELECT note FROM job"), [("later",), ("earlier",)], "notes")
    check_equal(fleet.query_rows("a", LOST_VALUE_SQL), [("earlier",)], "lost_value")


run_scenario(regain_lost_write)
