#!/usr/bin/env python3
"""OPS-7: a pinned laptop must keep its pin and its schema version when its corrupt data.db is replaced."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario
from support.clocks import JOB_SCHEMA_SQL
from support.sync_processes import corrupt_table, try_sync


def salvage_pinned_laptop(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    fleet.add_devices("a")
    fleet.run_command("pin", "a", 1)
    if not is_control:
        fleet.publish_migration("ALTER TABLE job ADD price INTEGER;")  # The trigger.
    corrupt_table(fleet, "a", "_syncline_vector")
    for _ in range(2):
        try_sync(fleet, "a")
    status = fleet.get_status("a")
    check_equal((status["pinned_version"], status["schema_version"]), (1, 1), "pin and schema version of a")


run_scenario(salvage_pinned_laptop)
