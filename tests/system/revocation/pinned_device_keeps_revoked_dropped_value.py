#!/usr/bin/env python3
"""P8: a pinned laptop must lose a revoked depot's value of a column that the fleet has since dropped."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.row_history import sync_until_note
from fleet import Fleet, check_true, run_scenario
from support.clocks import JOB_SCHEMA_SQL, NOTE_SQL, stop_server
from support.sync_processes import try_sync


def rebuild_pinned_laptop(fleet: Fleet, is_control: bool, is_replaced: bool = False) -> None:
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    fleet.add_depot("north")
    fleet.add_devices("a")
    fleet.run_command("pin", "a", 1)
    stop_server(fleet, "hq")
    fleet.execute_sql("north", "UPDATE job SET note = 'only north' WHERE id = 1")
    sync_until_note(fleet, "a", "only north", "north")
    fleet.kill_server("north")
    fleet.start_server("hq")
    fleet.run_command("revoke", "hq", "north")
    is_dropped = not is_control and not is_replaced
    fleet.publish_migration("ALTER TABLE job DROP note;" if is_dropped else "ALTER TABLE job ADD price INTEGER;")
    if is_replaced and not is_control:
        fleet.execute_sql("hq", "UPDATE job SET note = 'priced', price = 1 WHERE id = 1")
    results = [try_sync(fleet, "a") for _ in range(3)]
    check_true(fleet.query_rows("a", NOTE_SQL) != [("only north",)], f"a keeps the note ({results[-1].stderr})")


if __name__ == "__main__":
    run_scenario(rebuild_pinned_laptop)
