#!/usr/bin/env python3
"""The runbook's "Undo a mistake" procedure works after a restored headquarters has repeated a migration.

Trigger: an edit that preceded the migration is only on the stopped depot `north` while headquarters repeats the
migration, which it receives from the laptop `ben`. In the control `north` runs.
"""

import os
import re
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario, wait_until
from support.depot_links import wait_for_depot_links
from support.migrations import VERSION_QUERY
from support.row_history import create_backup, restore_backup
from support.sync_processes import stop_server

SCHEMA_SQL = "CREATE TABLE job(id INTEGER PRIMARY KEY, hours REAL); INSERT INTO job VALUES (1, 1), (2, 9);"
RUNBOOK_FILE = Path(__file__).resolve().parents[3] / "docs/runbook.md"


def undo_drop_after_restore(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_depot("north")
    fleet.add_devices("ana")
    wait_for_depot_links(fleet)
    create_backup(fleet, "hq")
    fleet.execute_sql("ana", "UPDATE job SET hours = 5 WHERE id = 1")
    fleet.sync_device("ana")
    wait_until(lambda: fleet.query_rows("north", "SELECT sum(hours) FROM job") == [(14,)], "north merges")
    fleet.publish_migration("ALTER TABLE job DROP hours;")
    wait_until(lambda: fleet.query_rows("north", VERSION_QUERY) == [(2,)], "north migrates")
    fleet.add_devices("ben")  # It joins from a snapshot, so it has the migration and no batch of ana.
    if not is_control:
        stop_server(fleet, "north")
    restore_backup(fleet, "hq", is_directory_lost=True)
    fleet.start_server("hq")
    for _ in range(2):
        fleet.run_command("sync", "ben", "--depot", fleet.addresses["hq"], expected_code=None)
    wait_until(lambda: fleet.query_rows("hq", VERSION_QUERY) == [(2,)], "headquarters migrates again", 90)
    if not is_control:
        fleet.start_server("north")
    wait_for_depot_links(fleet)
    fleet.sync_device("ana")
    fleet.publish_migration("ALTER TABLE job ADD hours REAL;")
    if not is_control:
        wait_until(lambda: fleet.get_status("hq")["dropped_value_count"] == 1, "headquarters has the edit of ana")
    commands = re.search(r"```sh\n(cp hq/archive/.*?)```", RUNBOOK_FILE.read_text(), re.DOTALL)[1]
    result = subprocess.run(
        ["sh", "-ec", commands],
        cwd=fleet.root,
        env=os.environ | {"PATH": f"{fleet.launcher.parent}:{os.environ['PATH']}"},
        capture_output=True,
        text=True,
    )
    outcome = result.returncode, fleet.query_rows("hq", "SELECT id, hours FROM job")
    check_equal(outcome, (0, [(1, 5.0), (2, 9.0)]), f"the result of the runbook's commands ({result.stderr})")


run_scenario(undo_drop_after_restore)
