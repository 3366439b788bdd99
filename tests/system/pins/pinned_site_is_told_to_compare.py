#!/usr/bin/env python3
"""D7: `sync` advises only a command that can run.

Trigger: the laptop has been pinned below the fleet's version for over a week.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario
from support.sync_processes import JOB_SQL, try_sync
from support.clocks import DAY_S, MachineClocks


def follow_advice(fleet: Fleet, is_control: bool) -> None:
    clocks = MachineClocks(fleet)
    fleet.start_headquarters(JOB_SQL)
    fleet.add_devices("a")
    if not is_control:
        fleet.run_command("pin", "a", 1)
    fleet.sync_device("a")
    fleet.publish_migration("ALTER TABLE job DROP price")
    for _ in range(3):
        clocks.advance_time(5 * DAY_S)
        advice = try_sync(fleet, "a").stderr
    if "syncline compare" in advice or is_control:
        result = fleet.run_command("compare", "a", expected_code=None)
        check_equal(result.returncode, 0, f"exit code of compare ({result.stderr})")


run_scenario(follow_advice)
