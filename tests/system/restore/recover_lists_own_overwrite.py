#!/usr/bin/env python3
"""CONFLICT-1: a write that its author has knowingly replaced is not a conflict.

Trigger: 'recover' merges a laptop's snapshot with unsent edits, and the laptop edits those rows again before its next sync.
The control writes the snapshot, but does not run 'recover'.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, HEADQUARTERS, check_equal, run_scenario
from support.recovery import JOB_SQL, stop_server


def overwrite_recovered_edits(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SQL)
    fleet.add_devices("laptop")
    fleet.sync_all()
    stop_server(fleet, HEADQUARTERS)
    fleet.execute_sql("laptop", "UPDATE job SET state = 'open' WHERE id = 1; INSERT INTO job VALUES (3, 'new', 30)")
    fleet.run_command("snapshot", "laptop", fleet.root / "laptop.snapshot")
    if not is_control:
        fleet.run_command("recover", HEADQUARTERS, fleet.root / "laptop.snapshot")
    fleet.start_server(HEADQUARTERS)
    fleet.execute_sql("laptop", "UPDATE job SET state = 'done' WHERE id = 1; DELETE FROM job WHERE id = 3")
    fleet.sync_all()
    listing = fleet.run_command("conflicts", "laptop").stdout
    check_equal(fleet.get_status("laptop")["conflict_count"], 0, f"conflict_count ({listing})")


run_scenario(overwrite_recovered_edits)
