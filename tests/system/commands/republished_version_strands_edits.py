#!/usr/bin/env python3
"""P1, OPS-3: a restored headquarters sends the unsent edits of replaced-N once it has their schema version.

Trigger: no other site has received version 2, so the operator publishes the same file again after 'restore'. The edit uses
only a column of version 1. In the control a laptop has received version 2 and returns it.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, HEADQUARTERS, check_equal, run_scenario
from support.recovery import JOB_SQL, stop_server, try_sync_all


def republish_after_restore(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SQL)
    fleet.add_devices("laptop")
    fleet.run_command("backup", HEADQUARTERS, fleet.root / "hq.backup")
    fleet.publish_migration("ALTER TABLE job ADD note TEXT;")
    if is_control:
        fleet.sync_all()
    stop_server(fleet, HEADQUARTERS)
    fleet.execute_sql(HEADQUARTERS, "UPDATE job SET state = 'done' WHERE id = 1")
    fleet.run_command("restore", HEADQUARTERS, fleet.root / "hq.backup")
    fleet.start_server(HEADQUARTERS)
    try_sync_all(fleet)
    fleet.run_command("migrate", HEADQUARTERS, fleet.root / "migrations", "--yes")
    for _ in range(3):
        try_sync_all(fleet)
    warnings = fleet.get_status(HEADQUARTERS)["warnings"]
    rows = fleet.query_rows("laptop", "SELECT state, note FROM job WHERE id = 1")
    check_equal(rows, [("done", None)], f"job at laptop (warnings={warnings})")


run_scenario(republish_after_restore)
