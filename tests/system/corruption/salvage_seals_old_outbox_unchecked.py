#!/usr/bin/env python3
"""P5: a fast clock must win nothing when a corrupt data.db also has an unsent edit older than the depot's horizon."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.row_history import collect_at_depot, enroll_site, sync_until_note
from fleet import Fleet, run_scenario
from support.clocks import DAY_S, HOUR_S, JOB_SCHEMA_SQL, MINUTE_S, MachineClocks
from support.sync_processes import corrupt_table, try_sync


def salvage_old_outbox(fleet: Fleet, is_control: bool) -> None:
    clocks = MachineClocks(fleet)
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    fleet.add_depot("north")
    fleet.add_devices("b")
    fleet.run_command("join", "a", "--credentials", enroll_site(fleet, "a", "device", "north"))
    clocks.execute_sql("hq", "UPDATE job SET note = 'open' WHERE id = 1")
    sync_until_note(fleet, "a", "open", "north")
    clocks.execute_sql("hq" if is_control else "a", "UPDATE job SET note = 'old' WHERE id = 2")
    clocks.advance_time(500 * DAY_S)
    collect_at_depot(clocks, "north")
    clocks.reboot_machine("a", error_s=2 * HOUR_S)
    fleet.run_command("sql", "a", "UPDATE job SET note = 'earlier, fast clock' WHERE id = 1")
    corrupt_table(fleet, "a", "_syncline_vector")
    try_sync(fleet, "a", "north")
    clocks.set_clock_error("a", 0)
    clocks.advance_time(10 * MINUTE_S)
    clocks.execute_sql("b", "UPDATE job SET note = 'later' WHERE id = 1")
    for site in "a", "b", "a", "b":
        try_sync(fleet, site)
    fleet.check_all_devices("SELECT note FROM job WHERE id <= 2", [("later",), ("old",)])


run_scenario(salvage_old_outbox)
