#!/usr/bin/env python3
"""P5, B8: `recover` of a corrupt depot does not seal its old unsent edit under an unchecked clock.

The edit is 20 days old, so it precedes the horizon of the laptop's snapshot. In the control it is 5 days old.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.clocks import (
    DAY_S,
    HOUR_S,
    JOB_SCHEMA_SQL,
    MINUTE_S,
    NOTE_SQL,
    MachineClocks,
    collect_row_clocks,
    run_sync,
    stop_server,
)
from fleet import Fleet, check_equal, run_scenario, wait_until
from support.recovery import corrupt_table


def recover_old_outbox(fleet: Fleet, is_control: bool) -> None:
    clocks = MachineClocks(fleet)
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    fleet.add_depot("depot")
    fleet.add_depot("other")
    fleet.add_devices("a", "b")
    stop_server(fleet, "depot")
    clocks.reboot_machine("depot", 2 * HOUR_S)
    fleet.run_command("sql", "depot", "UPDATE job SET note = 'earlier, fast clock'")
    clocks.advance_time(30 * MINUTE_S)
    clocks.execute_sql("b", "UPDATE job SET note = 'later' WHERE id = 1")
    run_sync(fleet, "b", expected_code=None)
    clocks.advance_time((5 if is_control else 20) * DAY_S)
    clocks.execute_sql("a", "INSERT INTO job(note) VALUES ('unrelated')")
    wait_until(lambda: run_sync(fleet, "a", expected_code=None)["exit_code"] == 0, "a syncs")
    if not is_control:
        collect_row_clocks(clocks, "a")
    fleet.run_command("snapshot", "a", fleet.root / "a.snapshot")
    stop_server(fleet, "hq")
    corrupt_table(fleet, "depot", "_syncline_vector")
    fleet.run_command("digest", "depot", expected_code=1)  # Marks the file as corrupt.
    fleet.run_command("recover", "depot", fleet.root / "a.snapshot")
    clocks.set_clock_error("depot", 0)
    fleet.start_server("hq")
    fleet.start_server("depot")
    wait_until(
        lambda: fleet.query_rows("hq", "SELECT note FROM job WHERE id = 2") != [("new",)], "hq has the edit of depot"
    )
    check_equal(fleet.query_rows("hq", NOTE_SQL), [("later",)], "note of hq")


run_scenario(recover_old_outbox)
