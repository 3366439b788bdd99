#!/usr/bin/env python3
"""OPS-11: repair --from-local-rows must record a missed write whose value equals the column's default."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, run_scenario
from support.recovery import JOB_SQL, drop_capture_triggers, try_sync_all


def repair_from_local_rows(fleet: Fleet, is_control: bool) -> None:
    state = "done" if is_control else None
    fleet.start_headquarters(JOB_SQL)
    fleet.add_devices("a", "b")
    fleet.execute_sql("a", "UPDATE job SET price = 11 WHERE id = 1")  # Gives the adopted row a row clock.
    fleet.sync_all()
    drop_capture_triggers(fleet, "a", "job")
    with fleet.open_database("a") as connection:
        connection.execute("UPDATE job SET state = ? WHERE id = 1", (state,))
    fleet.run_command("repair", "a", "--from-local-rows")
    try_sync_all(fleet)
    try_sync_all(fleet)
    fleet.check_all_devices("SELECT state FROM job WHERE id = 1", [(state,)])


run_scenario(repair_from_local_rows)
