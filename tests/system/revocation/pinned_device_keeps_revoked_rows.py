#!/usr/bin/env python3
"""P8: a laptop that is pinned below the fleet's version must lose the rows that only a revoked depot had."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.row_history import sync_until_note
from fleet import Fleet, check_equal, run_scenario
from support.clocks import JOB_SCHEMA_SQL, NOTE_SQL, stop_server
from support.sync_processes import try_sync


def rebuild_pinned_laptop(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    fleet.add_depot("north")
    fleet.add_devices("a")
    if not is_control:
        fleet.run_command("pin", "a", 1)  # The trigger.
    fleet.publish_migration("ALTER TABLE job ADD price INTEGER;")
    stop_server(fleet, "hq")
    fleet.execute_sql("north", "UPDATE job SET note = 'only north' WHERE id = 1")
    sync_until_note(fleet, "a", "only north", "north")
    fleet.kill_server("north")
    fleet.start_server("hq")
    fleet.run_command("revoke", "hq", "north")
    results = [try_sync(fleet, "a") for _ in range(3)]
    check_equal(fleet.query_rows("a", NOTE_SQL), [("new",)], f"note at a ({results[-1].stderr})")


run_scenario(rebuild_pinned_laptop)
