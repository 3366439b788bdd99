#!/usr/bin/env python3
"""B5, B8: an isolated depot and three tablets boot two hours fast; their edits gain nothing.

In the control only two tablets do.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.clocks import HOUR_S, JOB_SCHEMA_SQL, MINUTE_S, NOTE_SQL, MachineClocks, run_sync, stop_server
from fleet import Fleet, check_equal, run_scenario, wait_until


def boot_fast_office(fleet: Fleet, is_control: bool) -> None:
    clocks = MachineClocks(fleet)
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    fleet.add_depot("depot")
    fleet.add_devices("a", "b", "c", "d")
    stop_server(fleet, "hq")
    stop_server(fleet, "depot")
    tablets = ["c", "a"] if is_control else ["d", "c", "a"]
    for site in "depot", *tablets:
        clocks.reboot_machine(site, 2 * HOUR_S)
    fleet.start_server("depot")
    clocks.execute_sql("a", "UPDATE job SET note = 'earlier, fast clock' WHERE id = 1")
    for site in tablets:
        run_sync(fleet, site, "depot", expected_code=None)
    for site in "depot", *tablets:
        clocks.set_clock_error(site, 0)
    fleet.start_server("hq")
    clocks.advance_time(30 * MINUTE_S)
    clocks.execute_sql("b", "UPDATE job SET note = 'later' WHERE id = 1")
    for site in "a", "b":
        wait_until(lambda: run_sync(fleet, site, expected_code=None)["exit_code"] == 0, f"{site} syncs")
    check_equal(
        fleet.query_rows("b", NOTE_SQL), [("later",)], f"note (restampings of a={fleet.get_status('a')['restampings']})"
    )


run_scenario(boot_fast_office)
