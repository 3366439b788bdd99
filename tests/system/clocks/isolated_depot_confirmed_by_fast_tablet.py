#!/usr/bin/env python3
"""B5, B8: one cut-off depot of three and one tablet boot two hours fast; the tablet's edit gains nothing."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.clocks import HOUR_S, JOB_SCHEMA_SQL, MINUTE_S, NOTE_SQL, MachineClocks, run_sync, stop_server
from fleet import Fleet, check_equal, run_scenario, wait_until
from support.depot_links import wait_for_depot_links


def sync_with_fast_depot(fleet: Fleet, is_control: bool) -> None:
    clocks = MachineClocks(fleet)
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    fleet.add_depot("d1")
    fleet.add_depot("d2")
    fleet.add_devices("tablet", "laptop")
    fleet.sync_all()
    wait_for_depot_links(fleet)
    for depot in list(fleet.servers):  # d2 reaches no other depot while it has the wrong time.
        stop_server(fleet, depot)
    clocks.reboot_machine("d2", 0 if is_control else 2 * HOUR_S)  # The trigger.
    fleet.start_server("d2")
    clocks.reboot_machine("tablet", 2 * HOUR_S)
    clocks.execute_sql("tablet", "UPDATE job SET note = 'earlier, fast clock'")
    first_result = run_sync(fleet, "tablet", "d2", expected_code=None)

    for depot in "hq", "d1":
        fleet.start_server(depot)
    wait_until(lambda: run_sync(fleet, "laptop", expected_code=None)["exit_code"] == 0, "hq serves")
    run_sync(fleet, "tablet", expected_code=3)
    clocks.advance_time(30 * MINUTE_S)
    clocks.execute_sql("laptop", "UPDATE job SET note = 'later' WHERE id = 1")
    for site in "tablet", "d2":
        clocks.set_clock_error(site, 0)
    for site in "tablet", "laptop", "tablet":
        wait_until(lambda: run_sync(fleet, site, expected_code=None)["exit_code"] == 0, f"{site} syncs")
    check_equal(
        fleet.query_rows("laptop", NOTE_SQL),
        [("later",)],
        f"note (d2 accepted pushed_edit_count={first_result.get('pushed_edit_count')})",
    )


run_scenario(sync_with_fast_depot)
