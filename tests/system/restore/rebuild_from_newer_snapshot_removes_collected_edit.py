#!/usr/bin/env python3
"""B1, Y4: a rebuild after a revocation lists exactly the collected edit that it removes, also if it migrates the laptop.

Trigger: the laptop has a late edit, so it awaits a correction instead of migrating before the rebuild. The control has none.
"""

import json
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario, wait_until
from rebuild_with_migration_removes_collected_edit import ROW_SQL, revoke_depots_of_collected_edit
from support.sync_processes import try_sync


def rebuild_during_correction_wait(fleet: Fleet, is_control: bool) -> None:
    clocks = revoke_depots_of_collected_edit(fleet)
    if not is_control:
        clocks.execute_sql("laptop", "INSERT INTO job VALUES (9, 'late')")
    fleet.publish_migration("ALTER TABLE job ADD price INTEGER; UPDATE job SET price = (SELECT count(*) FROM job)")
    wait_until(
        lambda: try_sync(fleet, "laptop") and not fleet.query_rows("laptop", ROW_SQL), "the rebuild removes job 3"
    )
    edits = json.loads(fleet.run_command("quarantine", "laptop", "--json").stdout)["held_edits"]
    notes = [edit["values"].get("note") for edit in edits if edit["reason"] == "revoked_depot"]
    check_equal(notes, ["dispatched"], f"the notes of the listed edits ({edits})")


run_scenario(rebuild_during_correction_wait)
