#!/usr/bin/env python3
"""B1, QUARANTINE-2: an update of a row that only a revoked depot had stays in the quarantine until it is applied.

Trigger: 31 days pass without `quarantine --release`. In the control 29 days pass.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.clocks import DAY_S, JOB_SCHEMA_SQL, MachineClocks, run_sync
from fleet import Fleet, check_true, run_scenario, wait_until


def expire_pending_update(fleet: Fleet, is_control: bool) -> None:
    def has_pulled_row() -> bool:
        run_sync(fleet, "a", "north", expected_code=None)
        return bool(fleet.query_rows("a", "SELECT 1 FROM job WHERE id = 3"))

    clocks = MachineClocks(fleet)
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    fleet.add_depot("north")
    fleet.add_devices("a")
    fleet.kill_server("hq")
    clocks.execute_sql("north", "INSERT INTO job VALUES (3, 'dispatched')")
    wait_until(has_pulled_row, "a has id=3")
    clocks.execute_sql("a", "UPDATE job SET note = 'done, 6 hours' WHERE id = 3")
    fleet.kill_server("north")
    fleet.start_server("hq")
    fleet.run_command("revoke", "hq", "north")
    fleet.sync_all()
    clocks.advance_time((29 if is_control else 31) * DAY_S)
    fleet.sync_all()
    visible_text = str(fleet.query_rows("a", "SELECT * FROM job"))
    visible_text += "".join(fleet.run_command("quarantine", site).stdout for site in ("a", "hq"))
    check_true("done, 6 hours" in visible_text, "the update of id=3 is in no table and no quarantine of a or hq")


run_scenario(expire_pending_update)
