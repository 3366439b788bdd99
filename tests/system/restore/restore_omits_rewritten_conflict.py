#!/usr/bin/env python3
"""P9, CONFLICT-1: a restored laptop that catches up from the log lists its write that lost unseen.

Trigger: between the backup and the restore, the laptop writes the column again after it has received the winner.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.clocks import JOB_SCHEMA_SQL, LOST_VALUE_SQL, run_sync
from fleet import Fleet, check_equal, run_scenario


def restore_after_second_write(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    fleet.add_devices("laptop")
    fleet.run_command("backup", "laptop", fleet.root / "backup")
    fleet.execute_sql("laptop", "UPDATE job SET note = 'lost' WHERE id = 1")
    fleet.execute_sql("hq", "UPDATE job SET note = 'winner' WHERE id = 1")
    run_sync(fleet, "laptop")
    fleet.execute_sql("laptop", f"UPDATE job SET note = note || ', done' WHERE id = {2 if is_control else 1}")
    run_sync(fleet, "laptop")
    assert fleet.query_rows("laptop", LOST_VALUE_SQL) == [("lost",)]
    fleet.run_command("restore", "laptop", fleet.root / "backup")
    assert not run_sync(fleet, "laptop")["is_snapshot_loaded"]
    check_equal(fleet.query_rows("laptop", LOST_VALUE_SQL), [("lost",)], "laptop's conflicts after the restore")


run_scenario(restore_after_second_write)
