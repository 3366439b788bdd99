#!/usr/bin/env python3
"""CLOCK-4, P5: restoring a backup does not move an edit that was made under a correct clock.

The backup was taken while the clock was two hours fast and refused. The control does not restore it.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.clocks import HOUR_S, JOB_SCHEMA_SQL, MINUTE_S, MachineClocks, run_sync
from fleet import Fleet, check_equal, run_scenario


def restore_refused_backup(fleet: Fleet, is_control: bool) -> None:
    clocks = MachineClocks(fleet)
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    fleet.add_devices("a", "b")
    fleet.sync_all()

    clocks.set_clock_error("a", 2 * HOUR_S)
    clocks.execute_sql("a", "UPDATE job SET note = 'fast clock' WHERE id = 2")
    run_sync(fleet, "a", expected_code=3)
    fleet.run_command("backup", "a", fleet.root / "a.backup")
    clocks.set_clock_error("a", 0)
    run_sync(fleet, "a")
    clocks.advance_time(20 * MINUTE_S)
    clocks.execute_sql("b", "UPDATE job SET note = 'earlier' WHERE id = 1; UPDATE job SET note = 'later' WHERE id = 2")
    clocks.advance_time(20 * MINUTE_S)
    clocks.execute_sql("a", "UPDATE job SET note = 'later' WHERE id = 1")
    if not is_control:
        fleet.run_command("restore", "a", fleet.root / "a.backup")
    fleet.sync_all()
    check_equal(
        fleet.query_rows("b", "SELECT note FROM job"),
        [("later",), ("later",)],
        f"notes (restampings of a={fleet.get_status('a')['restampings']})",
    )


run_scenario(restore_refused_backup)
