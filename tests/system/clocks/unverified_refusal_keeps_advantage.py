#!/usr/bin/env python3
"""P5, B8: a tablet that a depot refused as two hours fast gains nothing, although headquarters was down."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.clocks import HOUR_S, JOB_SCHEMA_SQL, NOTE_SQL, MachineClocks, run_sync, stop_server
from fleet import Fleet, check_equal, run_scenario, wait_until


def refuse_fast_tablet(fleet: Fleet, is_control: bool) -> None:
    clocks = MachineClocks(fleet)
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    fleet.add_depot("depot")
    fleet.add_devices("tablet", "laptop")
    fleet.sync_all("depot")
    stop_server(fleet, "hq")
    if not is_control:  # The trigger: the depot's process restarts. Its clock and uptime stay correct.
        stop_server(fleet, "depot")
        fleet.start_server("depot")

    clocks.reboot_machine("tablet", 2 * HOUR_S)
    clocks.execute_sql("tablet", "UPDATE job SET note = 'earlier, fast clock' WHERE id = 1")
    refusal = run_sync(fleet, "tablet", "depot", expected_code=3)["stderr"]
    clocks.advance_time(HOUR_S)
    clocks.execute_sql("laptop", "UPDATE job SET note = 'later' WHERE id = 1")

    clocks.advance_time(12 * HOUR_S)
    clocks.reboot_machine("tablet", 0)  # The next morning it boots with the correct time.
    fleet.start_server("hq")
    for site in "tablet", "laptop", "tablet":
        wait_until(lambda: run_sync(fleet, site, "depot", expected_code=None)["exit_code"] == 0, f"{site} syncs")
    print(refusal)
    check_equal(
        fleet.query_rows("laptop", NOTE_SQL),
        [("later",)],
        f"note (restampings={fleet.get_status('tablet')['restampings']})",
    )


run_scenario(refuse_fast_tablet)
