#!/usr/bin/env python3
"""P8: a depot that is restored into a new directory must not accept the edits of a laptop revoked since its backup."""

import json
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.row_history import create_backup, restore_backup
from fleet import Fleet, check_equal, run_scenario, wait_until
from support.clocks import JOB_SCHEMA_SQL, NOTE_SQL, stop_server
from support.sync_processes import try_sync


def sync_revoked_laptop(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    fleet.add_depot("north")
    fleet.add_devices("revoked")
    fleet.sync_device("revoked", "north")
    create_backup(fleet, "north")
    fleet.run_command("revoke", "hq", "revoked")
    wait_until(
        lambda: any(
            site["is_revoked"] for site in json.loads(fleet.run_command("fleet", "north", "--json").stdout)["sites"]
        ),
        "north has the revocation",
    )
    stop_server(fleet, "hq")
    restore_backup(fleet, "north", is_directory_lost=not is_control)
    fleet.start_server("north")
    fleet.execute_sql("revoked", "UPDATE job SET note = 'after the revocation' WHERE id = 1")
    try_sync(fleet, "revoked", "north")
    fleet.start_server("hq")
    fleet.execute_sql("north", "INSERT INTO job VALUES (3, 'north')")
    wait_until(lambda: bool(fleet.query_rows("hq", "SELECT 1 FROM job WHERE id = 3")), "hq has the log of north")
    check_equal(fleet.query_rows("hq", NOTE_SQL), [("new",)], "note at hq")


run_scenario(sync_revoked_laptop)
