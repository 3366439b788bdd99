#!/usr/bin/env python3
"""P1, P7: data.db of a device pinned below the fleet's version is corrupt. Its readable edit must still be sent."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario
from support.driver_scenarios import ARCHIVE_SQL, corrupt_table


def replace_file_of_pinned_site(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT);" + ARCHIVE_SQL)
    fleet.add_devices("a", "b")
    fleet.sync_all()
    fleet.run_command("pin", "a", 1)
    if not is_control:
        fleet.publish_migration("ALTER TABLE job ADD COLUMN note TEXT;")  # The trigger.
    fleet.execute_sql("a", "INSERT INTO job VALUES (1, 'unsent')")
    corrupt_table(fleet, "a", "_syncline_vector")
    for command, *arguments in (["sync"], ["unpin"], ["export", fleet.root / "edits.sql"], ["sync"]):
        result = fleet.run_command(command, "a", *arguments, expected_code=None)
        print(command, "exit", result.returncode, result.stderr)
    fleet.sync_device("b")
    check_equal(fleet.query_rows("b", "SELECT id, state FROM job"), [(1, "unsent")], "b: job")


run_scenario(replace_file_of_pinned_site)
