#!/usr/bin/env python3
"""A write that has lost unseen is listed, also if a migration moves its column before its author syncs again (P9, R1).

Ana syncs a note, and Ben overwrites it without having seen it. Headquarters has both before version 2 moves the notes
to a table of their own. Trigger: Ana's next sync follows the migration. In the control she also syncs before it.
"""

import json
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.migrations import wait_for_corrections
from fleet import Fleet, check_equal, run_scenario

SCHEMA_SQL = "CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT, note TEXT); INSERT INTO job VALUES (1, 'open', '');"
MOVE_SQL = """
CREATE TABLE job_note(job_id INTEGER PRIMARY KEY REFERENCES job, body TEXT);
INSERT INTO job_note SELECT id, note FROM job;
ALTER TABLE job DROP note;
"""


def move_column_after_conflict(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("ana", "ben")
    fleet.execute_sql("ana", "UPDATE job SET note = 'gas leak'")
    fleet.sync_device("ana")
    fleet.execute_sql("ben", "UPDATE job SET note = 'all fine'")
    fleet.sync_device("ben")
    wait_for_corrections(fleet, "ben")
    if is_control:
        fleet.sync_device("ana")
    fleet.publish_migration(MOVE_SQL)
    fleet.sync_all()
    fleet.check_all_devices("SELECT body FROM job_note", [("all fine",)])
    entries = json.loads(fleet.run_command("review", "ana", "--json").stdout)["entries"]
    check_equal(sorted({entry["value"] for entry in entries}), ["gas leak"], "Ana's listed values")


run_scenario(move_column_after_conflict)
