#!/usr/bin/env python3
"""CONFLICT-1, OPS-3: the fleet's only writer lists no conflict for an edit that it replaced itself.

Trigger: `restore` keeps an unsent edit, the laptop replaces it before it syncs, and `replaced-1` syncs too.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.clocks import JOB_SCHEMA_SQL, LOST_VALUE_SQL, NOTE_SQL, run_sync
from fleet import Fleet, check_equal, run_scenario


def sync_replaced_directory(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    fleet.add_devices("laptop")
    fleet.run_command("backup", "laptop", fleet.root / "backup")
    run_sync(fleet, "laptop")
    fleet.execute_sql("laptop", "UPDATE job SET note = 'started' WHERE id = 1")
    fleet.run_command("restore", "laptop", fleet.root / "backup")
    assert fleet.query_rows("laptop", NOTE_SQL) == [("started",)]
    fleet.execute_sql("laptop", "UPDATE job SET note = 'done' WHERE id = 1")
    if not is_control:
        run_sync(fleet, "laptop/replaced-1")
    run_sync(fleet, "laptop")
    check_equal(fleet.query_rows("laptop", LOST_VALUE_SQL), [], "laptop's conflicts")


run_scenario(sync_replaced_directory)
