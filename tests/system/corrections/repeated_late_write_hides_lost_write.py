#!/usr/bin/env python3
"""P9, L2: a write that loses to a late edit of a moved column is listed, however often the winner has saved.

Ben's note reaches headquarters before version 2 moves that column, and he migrates. Ana has overwritten the note offline.
Trigger: she pushes that write and a second one while headquarters is down. In the control she pushes only the first.
"""

import json
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import HEADQUARTERS, Fleet, SetupError, check_equal, run_scenario, wait_until
from support.migrations import VERSION_QUERY, wait_for_corrections

SCHEMA_SQL = "CREATE TABLE job(id INTEGER PRIMARY KEY, note TEXT); INSERT INTO job VALUES (1, 'seed');"
MIGRATION_SQL = """
CREATE TABLE job_note(job_id INTEGER PRIMARY KEY REFERENCES job(id), body TEXT);
INSERT INTO job_note SELECT id, note FROM job;
ALTER TABLE job DROP note;
"""


def overwrite_moved_note(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_depot("north")
    fleet.add_devices("ana", "ben")
    fleet.execute_sql("ben", "UPDATE job SET note = 'ben'")
    fleet.sync_device("ben")
    wait_for_corrections(fleet, "ben")
    fleet.publish_migration(MIGRATION_SQL)
    fleet.sync_device("ben")
    wait_until(lambda: fleet.query_rows("north", VERSION_QUERY) == [(2,)], "north migrates")

    fleet.kill_server(HEADQUARTERS)
    fleet.run_command("pin", "ana", 1)
    for note in ["ana"] if is_control else ["draft", "ana"]:
        fleet.execute_sql("ana", f"UPDATE job SET note = '{note}'")
        fleet.run_command("sync", "ana", "--depot", fleet.addresses["north"], expected_code=None)
        if fleet.get_status("ana")["pending_edit_count"] != 0:
            raise SetupError(f"site=ana has not pushed {note=}")
    fleet.start_server(HEADQUARTERS)
    wait_for_corrections(fleet, "ana")

    def has_correction() -> bool:
        fleet.sync_device("ben")
        return fleet.query_rows("ben", "SELECT body FROM job_note") == [("ana",)]

    wait_until(has_correction, "ben shows the note of ana")
    fleet.sync_device("ben")
    entries = json.loads(fleet.run_command("review", "ben", "--json").stdout)["entries"]
    check_equal({entry["value"] for entry in entries}, {"ben"}, "the values in the review of site=ben")


run_scenario(overwrite_moved_note)
