#!/usr/bin/env python3
"""P5, B8: a fast clock gains nothing if a Syncline command ran under it, because the uptime measures the error.

Trigger: the command is a `sync` that reaches no depot, or `status`. Neither stores a reading of the clock.
The control runs `sql`. With --correction, the command follows the correction of a refused clock instead, and a later
edit must keep its time.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, get_free_address, run_scenario
from support.clocks import DAY_S, HOUR_S, JOB_SCHEMA_SQL, MachineClocks, check_later_edit_wins, commit_edits, run_sync


def run_offline_command(fleet: Fleet, command: str, site: str) -> None:
    if command == "sync":
        fleet.run_command("sync", site, "--depot", get_free_address(), expected_code=4)
    elif command == "status":
        fleet.run_command("status", site, expected_code=None)
    else:
        fleet.run_command("sql", site, "SELECT 1")


def run_commands_without_depot(fleet: Fleet, is_control: bool) -> None:
    clocks = MachineClocks(fleet)
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    fleet.add_devices("a", "b")
    for command in ["sql"] if is_control else ["sync", "status"]:
        clocks.execute_sql("a", f"UPDATE job SET note = '{command}' WHERE id = 1")
        fleet.sync_all()
        if "--correction" in sys.argv:
            clocks.set_clock_error("a", 2 * HOUR_S)
            run_sync(fleet, "a", expected_code=3)
            clocks.advance_time(DAY_S)
            clocks.set_clock_error("a", 0)
            run_offline_command(fleet, command, "a")
            commit_edits(clocks, "a")
        else:
            clocks.set_clock_error("b", 2 * HOUR_S)
            commit_edits(clocks, "a")
            run_offline_command(fleet, command, "b")
            clocks.set_clock_error("b", 0)
            clocks.advance_time(DAY_S)
        check_later_edit_wins(fleet, "a")


run_scenario(run_commands_without_depot)
