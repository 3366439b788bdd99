#!/usr/bin/env python3
"""P5, B8: a refused fast tablet gains nothing, also if its next sync goes to another depot."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.clocks import HOUR_S, JOB_SCHEMA_SQL, NOTE_SQL, MachineClocks, run_sync, stop_server
from fleet import Fleet, run_scenario, wait_until


def sync_with_other_depot(fleet: Fleet, is_control: bool) -> None:
    clocks = MachineClocks(fleet)
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    fleet.add_depot("depot")
    fleet.add_devices("tablet", "laptop")
    fleet.sync_all("depot")
    stop_server(fleet, "hq")
    stop_server(fleet, "depot")
    clocks.reboot_machine("depot")
    fleet.start_server("depot")
    clocks.reboot_machine("tablet", 2 * HOUR_S)
    clocks.execute_sql("tablet", "UPDATE job SET note = 'fast clock' WHERE id = 1")
    run_sync(fleet, "tablet", "depot", expected_code=3)
    clocks.advance_time(HOUR_S)
    clocks.execute_sql("laptop", "UPDATE job SET note = 'later' WHERE id = 1")
    clocks.advance_time(12 * HOUR_S)
    clocks.reboot_machine("tablet", 0)
    fleet.start_server("hq")
    depot = "depot" if is_control else "hq"
    wait_until(lambda: run_sync(fleet, "laptop", "depot", expected_code=None)["exit_code"] == 0, "the laptop syncs")
    wait_until(lambda: run_sync(fleet, "tablet", depot, expected_code=None)["exit_code"] == 0, "the tablet syncs")
    fleet.sync_all(depot)
    fleet.check_all_devices(NOTE_SQL, [("later",)])


run_scenario(sync_with_other_depot)
