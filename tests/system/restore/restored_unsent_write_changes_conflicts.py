#!/usr/bin/env python3
"""P9, CONFLICT-1: a restore and a sync from the log do not change which writes lost to another site.

Trigger: the backup has the write unsent. It then loses unseen, and the laptop writes the column again, before
and after the restore. The conflict disappears. With `--replaced`, the laptop replaces the write itself before the other
site's write, and lists it as `overwritten` after the restore. The control syncs before the backup.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.clocks import JOB_SCHEMA_SQL, run_sync
from fleet import Fleet, check_equal, run_scenario

CONFLICT_SQL = "SELECT lost_value FROM syncline_conflicts WHERE lost_value = 'lost' OR kind <> 'undetermined'"


def restore_unsent_write(fleet: Fleet, is_control: bool) -> None:
    is_replaced = "--replaced" in sys.argv
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    fleet.add_devices("laptop", "other")
    fleet.execute_sql("laptop", f"UPDATE job SET note = '{'replaced' if is_replaced else 'lost'}' WHERE id = 1")
    if is_control:
        run_sync(fleet, "laptop")
    fleet.run_command("backup", "laptop", fleet.root / "backup")
    if is_replaced:
        fleet.execute_sql("laptop", "UPDATE job SET note = 'lost' WHERE id = 1")
    fleet.execute_sql("other", "UPDATE job SET note = 'winner' WHERE id = 1")
    run_sync(fleet, "other")
    run_sync(fleet, "laptop")
    for note in "done", "billed":
        fleet.execute_sql("laptop", f"UPDATE job SET note = '{note}' WHERE id = 1")
        run_sync(fleet, "laptop")
    assert fleet.query_rows("laptop", CONFLICT_SQL) == [("lost",)]
    fleet.run_command("restore", "laptop", fleet.root / "backup")
    if not is_replaced:
        fleet.execute_sql("laptop", "UPDATE job SET note = 'paid' WHERE id = 1")
    assert not run_sync(fleet, "laptop")["is_snapshot_loaded"]
    check_equal(fleet.query_rows("laptop", CONFLICT_SQL), [("lost",)], "laptop's conflicts after the restore")


run_scenario(restore_unsent_write)
